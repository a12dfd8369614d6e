// One job's attempts on a canvas: a band for each PC, and in it a lane for each attempt at a time.

import {byId, count, duration, naturally, write} from './text.js';

const AXIS = 22;
const JOBS_KEPT = 8;
const LABEL_WIDTH = 60;
const TALLEST = 360;
const STEPS = [0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];
const OUTCOMES = {
  running: 'running', finished: 'finished', failed: 'failed', departed: 'its PC left',
  dropped: 'not needed', unknown: 'its end was lost with the leader',
};

const canvas = byId('timeline');
const spansByJob = new Map();
let spans = new Map();
let boxes = [];
let summary = '';
let pointedAt = null;

/** A new leader doesn't know the old one's attempts, so the page keeps those that it has seen. */
export function showTimeline(job, latest) {
  spans = spansByJob.get(job) ?? new Map();
  spansByJob.delete(job);
  spansByJob.set(job, spans);
  if (spansByJob.size > JOBS_KEPT) spansByJob.delete(spansByJob.keys().next().value);
  for (const span of spans.values()) {
    if (span.outcome === 'running') span.outcome = 'unknown';
  }
  for (const span of latest) {
    spans.set(span.id, {...span, start: spans.get(span.id)?.start ?? span.start});
  }
  draw();
}

function arrange() {
  const byPeer = Map.groupBy([...spans.values()].sort((a, b) => a.start - b.start), span => span.peer);
  return [...byPeer.keys()].sort(naturally).map(peer => {
    const lanes = [];
    for (const span of byPeer.get(peer)) {
      const lane = lanes.find(taken => taken.at(-1).end <= span.start);
      if (lane) lane.push(span); else lanes.push([span]);
    }
    return {peer, lanes};
  });
}

function colourOf(span) {
  if (span.outcome === 'running' || span.outcome === 'finished') {
    return span.task.startsWith('map') ? 'map' : 'reduce';
  }
  return span.outcome === 'unknown' ? 'departed' : span.outcome;
}

function draw() {
  const bands = arrange();
  const lost = [...spans.values()].filter(span => span.outcome === 'unknown').length;
  canvas.hidden = bands.length === 0;
  summary = canvas.hidden
    ? 'The leader remembers no attempts of this job.'
    : `${count(spans.size, 'attempt')} on ${count(bands.length, 'PC')}. `
      + (lost > 0 ? `${count(lost, 'attempt')} lost with a leader. ` : '') + 'Point at one for its details.';
  boxes = [];
  byId('stage').hidden = true;
  if (!canvas.hidden) paint(bands);
  caption();
}

function paint(bands) {
  const height = Math.min(TALLEST, 40 * bands.length);
  const band = height / bands.length;
  const labelled = band >= 12;
  const width = canvas.clientWidth;
  canvas.style.height = `${height + AXIS}px`;
  canvas.width = width * devicePixelRatio;
  canvas.height = (height + AXIS) * devicePixelRatio;
  const style = getComputedStyle(canvas);
  const colours = Object.fromEntries(
    ['map', 'reduce', 'departed', 'failed', 'dropped', 'line']
      .map(name => [name, style.getPropertyValue(`--${name}`)]));
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${style.fontFamily}`;
  pen.textBaseline = 'middle';

  const left = labelled ? Math.min(120, 12 + Math.max(...bands.map(b => pen.measureText(b.peer).width))) : 0;
  const last = [...spans.values()].reduce((latest, span) => Math.max(latest, span.end), 1);
  const x = seconds => left + (width - left - 30) * Math.max(0, seconds) / last;
  const ticks = Math.max(1, Math.min(10, (width - left - 30) / LABEL_WIDTH));
  const step = STEPS.find(candidate => last / candidate <= ticks) ?? last / ticks;
  for (let tick = 0; tick <= last; tick += step) {
    pen.fillStyle = colours.line;
    pen.fillRect(x(tick), 0, 1, height + 4);
    pen.fillStyle = getComputedStyle(byId('span')).color;
    pen.fillText(duration(tick), x(tick), height + AXIS / 2 + 3);
  }

  bands.forEach(({peer, lanes}, row) => {
    if (labelled) pen.fillText(peer, 0, (row + 0.5) * band, left - 6);
    const lane = (labelled ? band - 4 : band) / lanes.length;
    lanes.forEach((taken, place) => taken.forEach(span => boxes.push({
      span,
      x: x(span.start),
      y: row * band + place * lane + (labelled ? 2 : 0),
      width: Math.max(1, x(span.end) - x(span.start) - 1),
      height: Math.max(0.6, lane - 1),
    })));
  });
  // In a large office the bands overlap, and setbacks must not be painted over.
  const layers = Map.groupBy(boxes, box => colourOf(box.span));
  for (const colour of ['dropped', 'map', 'reduce', 'departed', 'failed']) {
    pen.fillStyle = colours[colour];
    for (const box of layers.get(colour) ?? []) {
      pen.globalAlpha = box.span.outcome === 'running' ? 0.5 : 1;
      pen.fillRect(box.x, box.y, box.width, box.height);
    }
  }
  const stages = Map.groupBy(boxes, box => box.span.stage);
  if (stages.size < 2) return;
  byId('stage').hidden = false;
  pen.globalAlpha = 1;
  pen.fillStyle = style.color;
  stages.forEach(stage => pen.fillRect(stage.reduce((first, box) => Math.min(first, box.x), width) - 1, 0, 1, height + 4));
}

function caption() {
  const span = spans.get(pointedAt);
  write(byId('span'), !span ? summary : `${span.task} on PC ${span.peer}, from ${duration(span.start)}`
    + ` for ${duration(span.end - span.start)}: ${OUTCOMES[span.outcome]}`);
}

canvas.addEventListener('pointermove', ({offsetX, offsetY}) => {
  pointedAt = boxes.findLast(box => offsetX >= box.x && offsetX <= box.x + box.width + 1
    && offsetY >= box.y && offsetY <= box.y + box.height + 1)?.span.id;
  caption();
});
canvas.addEventListener('pointerleave', () => {
  pointedAt = null;
  caption();
});
addEventListener('resize', draw);
