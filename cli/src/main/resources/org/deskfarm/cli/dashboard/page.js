// Reads the cluster over and over, and fills in the page.

import {showFloors} from './floors.js';
import {phaseTable} from './phases.js';
import {byId, bytes, count, duration, element, escaped, fill, meter, number, sum, write} from './text.js';
import {showTimeline} from './timeline.js';

const NAMED = 8;
const COPIES = 3;
const CHUNK_BYTES = 22e6;
const SMALL_PART_BYTES = 1e6;
const DEFAULT_TASK_BYTES = 1e9;
const MARGINS = {
  OUT_OF_REACH: ['Out of reach', 'bad'],
  ONLY_COPY: ['One copy, no parity', 'bad'],
  PARITY_ONLY: ['Parity only', 'warn'],
  COPY_AND_PARITY: ['One copy and parity', 'warn'],
  TWO_COPIES: ['Two copies', 'fair'],
  THREE_OR_MORE: ['Three copies or more', 'good'],
};

const troubles = new Map();
const jobRows = new Map();
let jobs = [];
let picked = Number(location.hash.slice(1));
let told = null;
let obstacles = [];
let doubts = [];
let seesAll = true;
let present = new Set();

async function read(name, seconds = 30) {
  const response = await fetch(name, {signal: AbortSignal.timeout(1000 * seconds)}).catch(error => {
    throw new Error(error.name === 'TimeoutError'
      ? `\`deskfarm dashboard\` has not answered for ${seconds} s, so these figures are old.`
      : '`deskfarm dashboard` is no longer running.');
  });
  if (!response.ok) throw new Error(await response.text());
  return JSON.parse(await response.text(), (_, value) => typeof value === 'string' ? escaped(value) : value);
}

/** Repeats a reading. While any fails, the page says why and greys out what it last knew. */
async function keep(reading, leastPause) {
  for (;;) {
    const start = performance.now();
    try {
      await reading();
      troubles.delete(reading);
    } catch (error) {
      troubles.set(reading, error.message);
    }
    write(byId('trouble'), troubles.get(readOffice) ?? [...new Set(troubles.values())].join(' '));
    byId('trouble').hidden = troubles.size === 0;
    const pause = Math.min(5000, Math.max(leastPause, 5 * (performance.now() - start)));
    await new Promise(resolve => setTimeout(resolve, pause));
  }
}

function showFigure(id, tone, headline, ...notes) {
  fill(byId(id).lastElementChild,
    element('p', `headline ${tone}`, headline), ...notes.map(note => element('p', 'note', note)));
}

async function readOffice() {
  const office = await read('office', 12);
  if (office.busy_leader) {
    write(byId('coordinator'), `PC ${office.busy_leader} leads`);
    throw new Error('The leader has not answered: it is busy, or out of reach from here.');
  }
  if (!office.quorum) {
    write(byId('coordinator'), 'No leader');
    const missing = office.missing_seats.join(', ') || 'none';
    throw new Error(`No leader answers, so jobs and files wait. Seats that are missing: ${missing}.`);
  }
  write(byId('coordinator'), `PC ${office.leader} leads · `
    + `${office.seats.length - office.missing_seats.length} of ${count(office.seats.length, 'seat')} present`);
  write(byId('clock'), `As ${office.viewer} sees it at ${new Date().toLocaleTimeString()}`);
  seesAll = office.viewer_is_admin;
  const members = office.peers.filter(peer => !peer.removed);
  const inState = state => members.filter(peer => peer.state === state);
  const here = inState('present');
  present = new Set(here.map(peer => peer.name));
  const uncallable = inState('uncallable').length;
  const removed = office.peers.length - members.length;
  ({obstacles, doubts} = prospects(here.filter(peer => !peer.draining), office));
  showFigure('present', '', `${number(here.length + uncallable)} of ${number(members.length)}`,
    `${number(inState('away').length)} away, ${number(inState('lost').length)} lost${removed > 0 ? `, ${number(removed)} removed` : ''} · `
    + `${bytes(sum(here, peer => peer.used_bytes))} on their disks`,
    ...(uncallable > 0 ? [`Others can't call ${number(uncallable)} of them, so those get no tasks, and their copies don't count.`] : []));
  showFigure('tasks', '', number(sum(here, peer => peer.running_attempts)),
    `${count(office.running_jobs, 'job')} sharing ${count(sum(here, peer => peer.slots), 'slot')}`);
  showFigure('repair', '', count(office.repair_backlog, 'object'),
    `${bytes(office.repair_bytes)} repaired so far`);
  showSeats(office);
  showQuarantine(office.quarantined);
  showFloors(office);
  jobs = office.jobs.toSorted((a, b) => unfinished(b) - unfinished(a) || b.id - a.id);
  showJobs();
}

/** What would keep any job from committing, though its input can be read, and what may only hold some up. */
function prospects(here, office) {
  const withRoom = least => here.filter(peer => peer.free_bytes >= least).length;
  const working = here.filter(peer => peer.slots > 0);
  const memory = working.length === 0 ? Infinity : Math.max(...working.map(peer => peer.task_memory_bytes ?? Infinity));
  const littleMemory = `No PC that is present allows tasks more than ${bytes(memory)}. `
    + `Without --memory, a Java task may need ${bytes(DEFAULT_TASK_BYTES)} and a script ${bytes(2 * DEFAULT_TASK_BYTES)}.`;
  const writable = withRoom(SMALL_PART_BYTES);
  return {
    obstacles: [
      writable < COPIES && `An output needs ${COPIES} PCs that are present and have room, and there are ${writable}.`,
      memory < DEFAULT_TASK_BYTES && littleMemory,
    ].filter(Boolean),
    doubts: [
      writable >= COPIES && withRoom(CHUNK_BYTES) < COPIES && `Fewer than ${COPIES} PCs have ${bytes(CHUNK_BYTES)} free, so only a small output fits.`,
      office.paused ? 'The office is paused.' : working.length === 0 && 'No PC has a slot for tasks now.',
      memory >= DEFAULT_TASK_BYTES && memory < 2 * DEFAULT_TASK_BYTES && littleMemory,
      ...office.jobs.filter(job => job.stall?.chunks === 0).slice(0, 1).map(job => `Job ${job.id} is ${job.stall.reason}.`),
    ].filter(Boolean),
  };
}

function showSeats(office) {
  const vital = ['site', 'floor'].find(tier => office[`vital_${tier}`] !== null);
  const warnings = [
    vital && `The office stops without ${vital} ${office[`vital_${vital}`] || '(unnamed)'}, which has half of the seats or more.`,
    office.missing_seats.length > 0 && `Missing seats: ${office.missing_seats.join(', ')}.`,
    office.failing_seats.length > 0 && `Seats that are leaving, or whose disks are full or failing: ${office.failing_seats.join(', ')}.`,
  ].filter(Boolean);
  byId('seats').hidden = warnings.length === 0;
  write(byId('seats'), warnings.join(' '));
}

function showQuarantine(peers) {
  byId('quarantine').hidden = peers.length === 0;
  fill(byId('quarantine').lastElementChild, ...peers.flatMap(peer => {
    const latest = peer.outputs.toReversed().slice(0, NAMED).map(output => `${output.path} (job ${output.job})`);
    const more = peer.outputs.length > NAMED ? ` and ${number(peer.outputs.length - NAMED)} more` : '';
    const none = peer.outputs_incomplete ? 'no output that is on record' : 'no committed output';
    const others = peer.outputs_incomplete ? ', and perhaps on others' : '';
    return [
      element('p', 'warn', `PC ${peer.name}, since ${new Date(peer.since).toLocaleString()}: ${peer.reason}.`),
      element('p', 'note', `It worked on ${latest.join(', ') || none}${more}${others}. `
        + `Once it is repaired, run: deskfarm peer clear ${peer.name}`),
    ];
  }));
}

const chosenJob = () => picked ? jobs.find(job => job.id === picked) : jobs[0];

const isQuery = job => 'stages' in job;

/** The leader withholds the name of another's job. */
const nameOf = job => job.name || `${job.user}'s ${isQuery(job) ? 'query' : 'job'}`;

const unfinished = job => job.state === 'running' || job.state === 'waiting';

const timeLeft = job => unfinished(job) && job.seconds_left !== null ? ` · about ${duration(job.seconds_left)} left` : '';

const queued = job => job.state === 'running' && !job.stall && job.running_attempts === 0 && job.waiting_seconds > 0;

const toneOf = job => job.stall || queued(job) || job.late ? 'warn' : {running: 'map', committed: 'good', failed: 'bad'}[job.state] ?? 'dropped';

/** Rows are kept between readings, so that a click or the keyboard's focus is never lost. */
function rowOf(job) {
  if (!jobRows.has(job.id)) {
    jobRows.set(job.id, element('button', 'job'));
    jobRows.get(job.id).addEventListener('click', () => {
      picked = job.id;
      history.replaceState(null, '', `#${picked}`);
      getSelection().empty();
      showJobs();
    });
  }
  const row = jobRows.get(job.id);
  const state = job.state === 'running' ? `${Math.floor(100 * job.progress)}%` : job.state;
  row.ariaPressed = job === chosenJob();
  fill(row,
    element('div', 'line', element('b', '', nameOf(job)), element('span', '', state + (job.stall ? ', stalled' : queued(job) ? ', queued' : '') + (job.late ? ', late' : ''))),
    meter(toneOf(job), unfinished(job) ? job.progress : 1),
    element('div', 'note', `Job ${job.id} · ${job.user} · ${isQuery(job) ? 'SQL · ' : ''}${bytes(job.input_bytes)} · ${duration(job.seconds)}${timeLeft(job)}`));
  return row;
}

/** A printed answer has no path, and the leader withholds a private one. */
function outputOf(job) {
  const amount = 'changed_rows' in job
    ? `${count(job.changed_rows, 'row')} changed`
    : `${count(job.output_records, 'record')}, ${bytes(job.output_bytes)}`;
  const written = job.state === 'committed' ? `: ${amount}` : '';
  return `Output ${job.output || (isQuery(job) ? 'printed or private' : 'private')}${written}`;
}

function showJobs() {
  const rows = jobs.length > 0 ? jobs.map(rowOf) : [element('p', 'note', 'No job has run yet.')];
  const list = byId('jobs');
  if (rows.length !== list.children.length || rows.some((row, place) => row !== list.children[place])) {
    const focused = rows.find(row => row === document.activeElement);
    list.replaceChildren(...rows);
    focused?.focus({preventScroll: true});
  }
  const job = chosenJob();
  if (!job) {
    if (!picked) return;
    write(byId('chosen'), `Task timeline · job ${picked}`);
    fill(byId('story'), element('p', 'warn', `Job ${picked} is not among the jobs that the coordinator remembers.`));
    showTimeline(picked, []);
    return;
  }
  write(byId('chosen'), `Task timeline · job ${job.id}, ${nameOf(job)}`);
  const submitted = new Date(job.submitted);
  const ended = unfinished(job) ? '' : `, ${job.state} ${new Date(+submitted + 1000 * job.seconds).toLocaleString()}`;
  const story = [
    element('p', 'note', `Submitted ${submitted.toLocaleString()}${ended}`),
    element('p', 'note', outputOf(job)),
  ];
  story.push(element('p', 'note', [
    `${count(job.maps, 'map')} and ${number(job.reducers_done)} of ${count(job.reducers, 'reducer')} done`,
    `${count(job.departed_attempts, 'attempt')} lost to departures`,
    `${count(job.finished_maps_rerun, 'finished map')} run again`,
    count(job.leader_changes, 'change') + ' of leader',
  ].join(' · ')));
  if (job.state === 'waiting') story.push(element('p', 'note', `It starts after job ${job.after.join(' and job ')}.`));
  if (job.deadline) {
    const miss = unfinished(job) ? 'It is set to miss' : 'It missed';
    const when = new Date(job.deadline).toLocaleString();
    story.push(job.late ? element('p', 'warn', `${miss} its deadline, ${when}.`) : element('p', 'note', `Its deadline is ${when}.`));
  }
  if (job.failure) story.push(element('pre', 'bad', job.failure));
  if (job.stall) story.push(element('p', 'warn', `It is ${job.stall.reason}.`));
  if (job.warning) story.push(element('p', 'warn', `Warning: ${job.warning}.`));
  if (queued(job)) story.push(element('p', 'warn', 'It is waiting for slots that other jobs have.'));
  if (told?.id === job.id) {
    if (told.last_words) story.push(element('pre', 'tail', told.last_words));
    story.push(...phaseTable(told));
    story.push(...told.findings.filter(line => !line.startsWith('Stalled')).map(line => element('p', 'note', line)));
  }
  fill(byId('story'), ...story);
}

async function readTimeline() {
  const job = chosenJob();
  if (!job) return;
  showTimeline(job.id, await read(`timeline/${job.id}`));
  told = await read(`story/${job.id}`);
  showJobs();
}

function advise(advice, holders) {
  const names = Object.keys(holders).sort((a, b) => holders[b] - holders[a]);
  const more = names.length > NAMED ? ` and ${number(names.length - NAMED)} more` : '';
  return names.length === 0 ? [] : [element('p', 'advice', element('b', '', advice), names.slice(0, NAMED).join(', ') + more)];
}

const destroyed = problem => /no copy is left(, unless on a PC that .*)?$/.test(problem);

function showInputs(data, total) {
  const checked = Object.entries(data.inputs);
  const elsewhere = data.problems;
  const stops = [data.over_quota && `${data.over_quota}.`, ...obstacles].filter(Boolean);
  const notes = checked.flatMap(([path, input]) => input.refusal ? [input.refusal] : [
    `${path}: ${number(input.chunks - input.unreachable)} of ${count(input.chunks, 'chunk')} readable`,
    ...(input.unreachable > 0 ? input.problems.toSorted((a, b) => destroyed(b) - destroyed(a)).slice(0, 2) : []),
  ]);
  if (data.nothing_to_read && !seesAll) notes.push('No stored file is shared with you.');
  else if (checked.length === 0 && !data.nothing_to_read) notes.push(`Every ${seesAll ? 'stored file' : 'file that is open to you'} can be read.`);
  const lostElsewhere = elsewhere.filter(problem => destroyed(problem) && !notes.includes(problem)).slice(0, 2);
  if (data.chunks.OUT_OF_REACH > 0 && elsewhere.length === 0 && !checked.some(([, input]) => input.unreachable > 0)) {
    notes.push(`What is out of reach is in the trash${seesAll ? ' or a snapshot' : ', a snapshot or files that you may not read'}.`);
  }
  notes.push(...lostElsewhere, ...stops, ...(data.little_quota && !data.over_quota ? [data.little_quota] : []), ...doubts);
  if (checked.some(([, input]) => input.forbidden)) showFigure('tonight', 'bad', 'Not shared', ...notes);
  else if (checked.some(([, input]) => input.refusal)) showFigure('tonight', 'bad', 'Not found', ...notes);
  else if (checked.some(([, input]) => input.problems.some(destroyed))) showFigure('tonight', 'bad', 'Data lost', ...notes);
  else if (checked.some(([, input]) => input.unreachable > 0)) showFigure('tonight', 'bad', 'Out of reach', ...notes);
  else if (stops.length > 0) showFigure('tonight', 'bad', 'Cannot commit', ...notes);
  else if (lostElsewhere.length > 0) showFigure('tonight', 'bad', 'Other data lost', ...notes);
  else if (total === 0 || data.nothing_to_read || checked.some(([, input]) => input.chunks === 0)) showFigure('tonight', 'warn', 'Empty', ...notes);
  else if (data.little_quota) showFigure('tonight', 'warn', 'May not fit', ...notes);
  else if (doubts.length > 0) showFigure('tonight', 'warn', 'May have to wait', ...notes);
  else showFigure('tonight', 'good', 'In reach', ...notes);
}

async function readData() {
  const data = await read('data', 120);
  const total = sum(Object.values(data.chunks), chunks => chunks);
  showInputs(data, total);
  fill(byId('margins'),
    ...Object.entries(MARGINS).map(([margin, [words, tone]]) => {
      const chunks = data.chunks[margin];
      return element('div', chunks > 0 ? 'margin' : 'margin none',
        element('div', 'line', element('span', '', words),
          element('span', '', chunks > 0 ? `${count(chunks, 'chunk')} · ${bytes(data.bytes[margin])}` : 'none')),
        meter(tone, chunks > 0 ? Math.max(0.01, chunks / total) : 0));
    }),
    ...[[data.unprotected, 'Short of a copy or parity: '], [data.inOneSite, 'In one site only: ']]
      .filter(([chunks]) => chunks > 0)
      .map(([chunks, words]) => element('p', 'advice', element('b', '', words), count(chunks, 'chunk'))),
    // The count of copies may be older than the list of PCs.
    ...advise('Bring back PCs ', Object.fromEntries(Object.entries(data.awaitedHolders).filter(([name]) => !present.has(escaped(name))))),
    ...advise('Keep on PCs ', data.soleHolders));
}

keep(readOffice, 1000);
keep(readTimeline, 1000);
keep(readData, 2000);
