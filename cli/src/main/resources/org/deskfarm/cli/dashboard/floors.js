// The map: a tile for each PC. Tiles are kept between readings, and touched only if they change.

import {byId, bytes, count, element, naturally, number, write} from './text.js';

const LABELLED_UP_TO = 64;
const WORDS = {working: 'running tasks', free: 'free', busy: 'busy', paused: 'paused', away: 'away', lost: 'lost',
  uncallable: 'can\'t be called',
  quarantined: 'quarantined', draining: 'draining', removed: 'removed'};

const tiles = new Map();
const tallies = new Map();
let office = null;
let plan = '';
let pointedAt = null;

function stateOf(peer) {
  if (peer.removed) return 'removed';
  if (peer.draining) return 'draining';
  if (office.quarantined.some(held => held.name === peer.name)) return 'quarantined';
  if (peer.state !== 'present') return peer.state;
  if (peer.slots === 0) return office.paused ? 'paused' : 'busy';
  return peer.running_attempts > 0 ? 'working' : 'free';
}

function roleOf(peer) {
  if (peer.name === office.leader) return 'leader';
  return office.seats.includes(peer.name) ? 'seat' : '';
}

function activityOf(peer) {
  const state = stateOf(peer);
  if (state === 'working') return count(peer.running_attempts, 'task');
  const alsoAbsent = !peer.removed && peer.state !== 'present' && peer.state !== state;
  return alsoAbsent ? `${WORDS[peer.state]}, ${WORDS[state]}` : WORDS[state];
}

function describe(peer) {
  const disk = peer.state === 'present'
    ? `${count(peer.slots, 'slot')} · holds ${bytes(peer.used_bytes)}, room for ${bytes(peer.free_bytes)}`
    : '';
  return [`PC ${peer.name}`, peer.site && `site ${peer.site}`, `floor ${peer.floor}`, activityOf(peer), roleOf(peer), disk]
    .filter(Boolean).join(' · ');
}

const inSite = site => office.peers.filter(peer => peer.site === site);

const sortedEntries = groups => [...groups].sort(([a], [b]) => naturally(a, b));

/** A heading, with room for what `words` says at each reading. */
function headingOf(tag, title, words) {
  const tally = element('span', 'note');
  tallies.set(tally, words);
  return element(tag, '', `${title} `, tally);
}

function layOutFloor(peers, labelled) {
  const grid = element('div', 'grid');
  for (const peer of peers.toSorted((a, b) => naturally(a.name, b.name))) {
    const tile = element('div', '');
    if (labelled) tile.append(element('b', '', peer.name), element('span', ''));
    tile.dataset.name = peer.name;
    tiles.set(peer.name, tile);
    grid.append(tile);
  }
  const {site, floor} = peers[0];
  const tally = () => tallyOf(inSite(site).filter(peer => peer.floor === floor));
  return element('div', 'floor', headingOf('h4', `Floor ${floor}`, tally), grid);
}

function layOut(labelled) {
  tiles.clear();
  tallies.clear();
  const sites = Map.groupBy(office.peers, peer => peer.site);
  byId('floors').className = labelled ? 'labelled' : office.peers.length > 1000 ? 'dense' : '';
  byId('floors').replaceChildren(...sortedEntries(sites).map(([site, peers]) => {
    const floors = sortedEntries(Map.groupBy(peers, peer => peer.floor)).map(([, those]) => layOutFloor(those, labelled));
    return sites.size === 1 ? element('div', '', ...floors)
      : element('div', 'site', headingOf('h3', `Site ${site || '(unnamed)'}`, () => summaryOf(inSite(site))), ...floors);
  }));
}

function tallyOf(peers) {
  const states = Map.groupBy(peers, stateOf);
  return Object.keys(WORDS).filter(state => states.has(state))
    .map(state => `${count(states.get(state).length, 'PC')} ${WORDS[state]}`).join(' · ');
}

function summaryOf(peers) {
  const present = peers.filter(peer => peer.state === 'present' || peer.state === 'uncallable').length;
  return `${present === 0 ? 'dark · ' : ''}${number(present)} of ${count(peers.filter(peer => !peer.removed).length, 'PC')} present`
    + ` · ${count(peers.filter(peer => office.seats.includes(peer.name)).length, 'seat')}`;
}

export function showFloors(latest) {
  office = latest;
  const labelled = office.peers.length <= LABELLED_UP_TO;
  const wanted = JSON.stringify(office.peers.map(peer => [peer.name, peer.site, peer.floor]));
  if (wanted !== plan) layOut(labelled);
  plan = wanted;

  const sought = byId('find').value.toLowerCase();
  for (const peer of office.peers) {
    const tile = tiles.get(peer.name);
    const faded = peer.name.toLowerCase().includes(sought) ? '' : 'faded';
    const look = `pc ${stateOf(peer)} ${roleOf(peer)} ${faded}`;
    if (tile.className !== look) tile.className = look;
    if (labelled) write(tile.lastChild, activityOf(peer));
  }
  tallies.forEach((words, tally) => write(tally, words()));
  point(peer => peer.name === pointedAt);
}

function point(matches) {
  const peer = office?.peers.find(matches);
  if (!peer) return;
  pointedAt = peer.name;
  write(byId('pc'), describe(peer));
}

byId('floors').addEventListener('pointerover', event => {
  const name = event.target.closest('.pc')?.dataset.name;
  point(peer => peer.name === name);
});

byId('find').addEventListener('input', event => {
  if (office) showFloors(office);
  point(peer => peer.name.toLowerCase().includes(event.target.value.toLowerCase()));
});
