// Builds elements and words. Strings only ever become text nodes, so no name can become markup.

export const byId = id => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** Gives a parent these children. It keeps what is unchanged, so that a selection there lasts. */
export function fill(parent, ...children) {
  const selection = getSelection();
  const old = [...parent.childNodes];
  children.forEach((child, place) => {
    const was = old[place];
    if (!was) parent.append(child);
    else if (was.isEqualNode(child)) return;
    else if (selection.containsNode(was, true) && was.cloneNode().isEqualNode(child.cloneNode())) {
      fill(was, ...child.childNodes);
    } else was.replaceWith(child);
  });
  old.slice(children.length).forEach(child => child.remove());
}

/** Spells out control characters, and those that would reverse the text after them. */
export const escaped = text => text.replace(/(?!\r?\n|\t)[\p{Cc}\p{Bidi_Control}]/gu,
  found => `\\u${found.charCodeAt(0).toString(16).padStart(4, '0')}`);

export const write = (parent, text) => fill(parent, new Text(text));

export function meter(className, fraction) {
  const bar = element('div', className);
  bar.style.width = `${100 * fraction}%`;
  return element('div', 'meter', bar);
}

export const number = value => value.toLocaleString('en-US');

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const naturally = new Intl.Collator('en', {numeric: true}).compare;

export function bytes(exact) {
  const value = +Number(exact).toPrecision(3);
  const power = value < 1000 ? 0 : Math.min(5, Math.floor(Math.log10(value) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${+seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${+(seconds / 60).toFixed(1)} min` : `${+(seconds / 3600).toFixed(1)} h`;
}
