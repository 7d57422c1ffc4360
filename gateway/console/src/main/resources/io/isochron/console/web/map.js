// The map of tables by engines by shards, with each table's history beside it.

import {byId, el, legend, show, titled} from './dom.js';
import {bytes, count, span, whole} from './words.js';

const MOST_TABLES = 120;
const ROOMY_TABLES = 6;
const ENGINE_ORDER = ['row', 'column', 'memory', 'analytic'];

/** Best first. Of a shard's several copies in one engine, the worst is drawn. */
const STATES = {
  current: 'current',
  lagging: 'behind',
  rebuilding: 'rebuilding',
  fenced: 'fenced',
  down: 'down',
  stranded: 'down, was behind',
};
const RANK = Object.fromEntries(Object.keys(STATES).map((state, rank) => [state, rank]));

/** By table and engine, the copies of each shard. */
let model = new Map();
let overview;
const rows = new Map();
const strips = new WeakMap();
let pointer;

const worst = copies => copies.reduce((a, b) => (RANK[b.state] > RANK[a.state] ? b : a));
const copiesOf = (table, engine) => model.get(table)?.get(engine)?.flat() ?? [];

/** A node that is down reports nothing, so its copies keep what this page last saw of them. */
function remember(row, shard) {
  const before = model.get(row.table_name)?.get(row.engine)?.[shard]?.find(it => it.node === row.node);
  if (row.state !== 'down' || !before) return row;
  const wasBehind = before.state !== 'current' && before.state !== 'down';
  return {...row, state: wasBehind ? 'stranded' : 'down', applied_delta: before.applied_delta};
}

/** Takes a new overview, and returns how the copies stand. */
export function updateMap(next) {
  const built = new Map();
  for (const row of next.shards) {
    if (!built.has(row.table_name)) built.set(row.table_name, new Map());
    const engines = built.get(row.table_name);
    if (!engines.has(row.engine)) engines.set(row.engine, []);
    const shards = engines.get(row.engine);
    for (const shard of row.shards.split(',')) {
      while (shards.length <= Number(shard)) shards.push([]);
      shards[shard].push(remember(row, shard));
    }
  }
  model = built;
  overview = next;
  draw();
  const all = [...model.values()].flatMap(engines => [...engines.values()].flat(2));
  const where = (...states) => all.filter(copy => states.includes(copy.state));
  return {
    all: all.length,
    down: where('down', 'stranded').length,
    fenced: where('fenced').length,
    rebuilding: where('rebuilding').length,
    lagging: where('lagging').length,
    lag: lagOf(where('lagging')),
  };
}

function oldestApplied(copies) {
  return copies.reduce((least, copy) => Math.min(least, copy.applied_delta ?? Infinity), Infinity);
}

/** The age of the first delta that these copies lack, as far as the recent deltas tell it. */
function lagOf(copies) {
  const applied = oldestApplied(copies);
  const awaited = overview.deltas.findLast(it => it.delta > applied);
  if (!awaited) return null;
  const ms = overview.session[0].clock - awaited.committed_at;
  return {ms, text: (awaited.delta === applied + 1 ? '' : 'over ') + span(ms)};
}

function summary(copies) {
  const {state} = worst(copies);
  const troubled = copies.filter(copy => copy.state !== 'current');
  const isDown = RANK[state] >= RANK.down;
  const alike = troubled.filter(copy => (isDown ? RANK[copy.state] >= RANK.down : copy.state === state));
  const brief = state === 'current' ? '' : `${whole(alike.length)} ${STATES[isDown ? 'down' : state]}`;
  const applied = oldestApplied(state === 'current' ? copies : troubled);
  const lag = state === 'lagging' ? lagOf(alike) : null;
  return {state, brief, applied, lag};
}

function draw() {
  const place = engine => (ENGINE_ORDER.includes(engine) ? ENGINE_ORDER.indexOf(engine) : ENGINE_ORDER.length);
  const engines = [...new Set(overview.shards.map(row => row.engine))]
    .sort((a, b) => place(a) - place(b) || a.localeCompare(b));
  const wanted = byId('filter').value.toLowerCase();
  const isTroubled = name => engines.some(it => copiesOf(name, it).some(copy => copy.state !== 'current'));
  const matching = overview.tables.filter(({table_name: name}) =>
    name.toLowerCase().includes(wanted) && (!byId('troubled').checked || isTroubled(name)));
  const shown = matching.slice(0, MOST_TABLES);
  const roomy = shown.length <= ROOMY_TABLES;

  const map = byId('map');
  map.className = roomy ? 'roomy' : '';
  map.hidden = overview.tables.length === 0;
  show(map.createTHead(), el('tr', '',
    el('th', '', count(overview.tables.length, 'table')), ...engines.map(heading), el('th', '', 'History')));
  const body = map.tBodies[0] ?? map.createTBody();
  const drawn = shown.map(table => drawRow(table, engines, roomy));
  if (drawn.length !== body.rows.length || drawn.some((row, i) => row !== body.rows[i])) {
    body.replaceChildren(...drawn);
  }
  for (const [key, row] of rows) if (!row.isConnected) rows.delete(key);
  show(byId('map-note'), note(matching.length));
  drawTip();
}

function note(matching) {
  if (overview.tables.length === 0) return 'There is no table that you may see.';
  if (matching === 0) return 'No table matches.';
  return matching > MOST_TABLES ? `${count(matching - MOST_TABLES, 'more table')}: find them by name.` : null;
}

function heading(engine) {
  const {state, brief, applied} = summary([...model.keys()].flatMap(table => copiesOf(table, engine)));
  return el('th', state, el('b', '', engine), el('span', 'word', brief || `all at delta ${whole(applied)}`));
}

/** Rows are kept and only recoloured, since 60 tables are 15,000 marks. */
function drawRow(table, engines, roomy) {
  const name = table.table_name;
  const key = JSON.stringify([name, engines]);
  if (!rows.has(key)) {
    rows.set(key, el('tr', '', titled(el('th', 'name'), name), ...engines.map(() => el('td')), el('td')));
  }
  const row = rows.get(key);
  show(row.cells[0], name, roomy ? el('span', 'quiet', `changed in delta ${whole(table.last_delta)}`) : null);
  engines.forEach((engine, i) => drawCopies(row.cells[i + 1], name, engine, roomy));
  show(row.lastChild, history(table));
  return row;
}

function drawCopies(cell, table, engine, roomy) {
  const shards = model.get(table)?.get(engine);
  cell.dataset.engine = engine;
  if (!shards) return cell.replaceChildren();
  if (cell.firstChild?.firstChild.children.length !== shards.length) {
    const strip = el('div', 'strip', ...shards.map(() => el('i')));
    strips.set(strip, {table, engine});
    cell.replaceChildren(el('div', 'copies', strip, el('span', 'word')));
  }
  const [strip, words] = cell.firstChild.children;
  shards.forEach((copies, shard) => {
    const state = copies.length ? worst(copies).state : '';
    if (strip.children[shard].className !== state) strip.children[shard].className = state;
  });
  const {state, brief, applied, lag} = summary(shards.flat());
  const delta = applied === Infinity ? '' : whole(applied);
  words.className = `word ${state}`;
  show(words, roomy
    ? [delta && `at delta ${delta}`, brief && brief + (lag ? ` by ${lag.text}` : '')].filter(Boolean).join(' · ')
    : lag?.text ?? (state === 'current' || state === 'lagging' ? '' : STATES[state].split(',')[0]));
}

/** A bar of the table's retained deltas, with the cold ones on the left. */
function history(table) {
  const {oldest_delta: oldest, oldest_hot_delta: hot, cold_bytes: coldBytes} = table;
  const latest = overview.session[0].delta;
  const part = (className, deltas) => {
    const mark = el('i', className);
    mark.style.flexGrow = deltas;
    return mark;
  };
  const words = table.damaged_cold_files
    ? el('span', 'quiet word down', `${whole(table.damaged_cold_files)} damaged`)
    : el('span', 'quiet', hot > oldest ? `${bytes(coldBytes)} cold` : 'all hot');
  const details = [
    hot > oldest && `Cold: deltas ${whole(oldest)} to ${whole(hot - 1)}, ${count(table.cold_rows, 'row')}`,
    `Hot: from delta ${whole(hot)}`,
    `Stays hot for ${table.hot_history ?? 'ever'}, and is kept for ${table.retain_history ?? 'ever'}`,
  ];
  return titled(
    el('div', 'history', el('div', 'bar', part('cold', hot - oldest), part('hot', latest - hot + 1)), words),
    details.filter(Boolean).join('\n'));
}

function drawTip() {
  const tip = byId('tip');
  const mark = pointer?.target;
  const place = mark?.isConnected && strips.get(mark.parentNode);
  tip.hidden = !place;
  if (!place) return;
  const shard = [...mark.parentNode.children].indexOf(mark);
  const lines = model.get(place.table).get(place.engine)[shard].map(copy => {
    const lag = copy.state === 'lagging' ? lagOf([copy]) : null;
    return `${copy.node}: ${STATES[copy.state]}${lag ? ` by ${lag.text}` : ''}`
      + (copy.applied_delta == null ? '' : `, at delta ${whole(copy.applied_delta)}`);
  });
  show(tip, [`${place.table}, shard ${shard}`, ...lines].join('\n'));
  tip.style.left = `${Math.min(pointer.clientX + 12, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${pointer.clientY + 16}px`;
}

show(byId('legend'), ...legend([...Object.entries(STATES), ['hot', 'hot history'], ['cold', 'cold history']]));
for (const id of ['filter', 'troubled']) byId(id).addEventListener('input', () => overview && draw());
document.addEventListener('pointerover', event => {
  pointer = event;
  drawTip();
});
