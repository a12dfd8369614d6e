// Builds elements and words. Strings only ever become text nodes, so no name can become markup.

export const byId = id => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function meter(className, fraction) {
  const fill = element('div', className);
  fill.style.width = `${100 * fraction}%`;
  return element('div', 'meter', fill);
}

export const number = value => value.toLocaleString('en-US');

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const naturally = new Intl.Collator('en', {numeric: true}).compare;

export function bytes(value) {
  const power = value < 1000 ? 0 : Math.min(5, Math.floor(Math.log10(value) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${+seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${+(seconds / 60).toFixed(1)} min` : `${+(seconds / 3600).toFixed(1)} h`;
}
