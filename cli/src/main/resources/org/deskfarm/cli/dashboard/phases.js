// The table of `job explain`: when each phase's PCs finished, what they spent their time on, and which were last.

import {duration, element, number} from './text.js';

const USES = ['computing', 'sending', 'disk', 'waiting'];
const LEAST_SHARE = 0.005;

const percent = share => `${Math.round(100 * share)}%`;

const spoken = key => key.replaceAll('_', ' ').replace('pcs', 'PCs');

const time = seconds => element('td', 'time', seconds === null ? '–' : duration(seconds));

function shares({shares}) {
  const bar = element('div', 'shares', ...USES.map(use => {
    const part = element('div', use);
    part.style.width = `${100 * shares[use]}%`;
    return part;
  }));
  const waits = Object.entries(shares.waiting_for).filter(([, share]) => share >= LEAST_SHARE).sort((a, b) => b[1] - a[1]);
  return element('td', '', bar,
    element('ul', 'legend', ...USES.map(use => element('li', use, `${percent(shares[use])} ${use}`))),
    ...(waits.length === 0 ? [] : [element('p', 'note', `Waits: ${waits.map(([key, share]) => `${spoken(key)} ${percent(share)}`).join(', ')}`)]));
}

export function phaseTable({phases, leader_cpu_seconds: leader}) {
  if (phases.length === 0) return [];
  const head = [['', 'Phase'], ['time', 'PCs'], ['time', 'Half'], ['time', '90%'], ['time', 'Last'], ['', 'Their time, up to the 90%'], ['', 'The last PCs']];
  return [
    element('div', 'scrolls', element('table', 'phases',
      element('tr', '', ...head.map(([className, words]) => element('th', className, words))),
      ...phases.map(phase => element('tr', '',
        element('td', '', phase.stage === null ? phase.name : `stage ${phase.stage} ${phase.name}`),
        element('td', 'time', number(phase.pcs)),
        ...[phase.half_seconds, phase.ninety_seconds, phase.last_seconds].map(time),
        shares(phase),
        element('td', '', ...phase.last.map(pc => element('p', 'note', `${pc.peer}: ${spoken(pc.reason)}${pc.redid_for ? `, on PC ${pc.redid_for}` : ''}`))))))),
    element('p', 'note', `The leader's deciding thread used ${duration(leader)} of CPU meanwhile.`),
  ];
}
