// The plots, which all end now and share one span of time.

import {byId, el, legend, show, svg} from './dom.js';
import {millis, short, span, whole} from './words.js';

const LEAST_MS = 60_000;
const MOST_MS = 300_000;
const STEADY_SECONDS = 5;

/** Points further apart than this are not joined. */
const GAP_MS = 6000;

/** No view keeps this, so it begins when the page opens. */
let copyCounts = [];

/** A path for each run of points, in a box 1000 wide and 100 high. */
function paths({className, points}, x, share) {
  const runs = [];
  points.forEach(([time, value], i) => {
    if (value == null) return;
    const [timeBefore, valueBefore] = points[i - 1] ?? [];
    if (valueBefore == null || time - timeBefore > GAP_MS) runs.push([]);
    runs.at(-1).push([x(time), (98 - 94 * share(value)).toFixed(1)]);
  });
  return runs.flatMap(run => [
    svg('path', {class: `${className} area`, d: `M${run[0][0]},100L${run.join('L')}V100Z`}),
    svg('path', {class: className, d: `M${run.join('L')}h0`}),
  ]);
}

const frame = (label, marks) => svg('svg',
  {class: 'plot', viewBox: '0 0 1000 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': label}, ...marks);
const axis = (...texts) => el('div', 'axis', ...texts.map(text => el('span', '', text)));
const scale = (now, width) => time => (1000 * (1 - (now - time) / width)).toFixed(1);

/** Of a rate, the mean of its last few seconds, which is steady enough to read. */
const lately = points => points.slice(-STEADY_SECONDS).reduce((sum, [, value], _, all) => sum + value / all.length, 0);
const latest = points => points.at(-1)?.[1];

const linear = value => value;

/** Keeps one slow second from flattening all the others. */
const logarithmic = micros => Math.log1p(micros / 100);

function plot(time, {title, format, unit, figure, curve = linear}, ...series) {
  const peakOf = ({points}) => Math.max(0, ...points.map(([, value]) => value ?? 0));
  const peak = Math.max(...series.map(peakOf));
  const last = figure(series[0].points);
  const share = value => curve(value) / curve(peak);
  const keys = series.length > 1 ? legend(series.map(it => [it.className, it.name])) : [];
  return el('div', 'card',
    el('div', 'heading', el('h2', '', title), el('ul', 'legend', ...keys)),
    el('p', 'figure', last == null ? '–' : format(last), ' ', el('span', 'quiet', unit)),
    frame(title, series.filter(peakOf).flatMap(it => paths(it, scale(time.now, time.width), share))),
    axis(`${span(time.width)} ago`, peak ? `peak ${format(peak)}` : '', 'now'));
}

export function updatePlots(overview, copies) {
  const now = overview.session[0].clock;
  const seconds = overview.traffic.filter(it => now - it.ended_at <= MOST_MS);
  // The last second may not have ended on every gateway yet.
  if (seconds.at(-1)?.gateways < seconds.at(-2)?.gateways) seconds.pop();
  const time = {now, width: Math.max(LEAST_MS, now - (seconds[0]?.ended_at ?? now))};
  copyCounts = [...copyCounts.filter(it => now - it.ended_at <= MOST_MS), {...copies, ended_at: now}];
  const unwell = copies.lagging + copies.rebuilding + copies.fenced + copies.down;
  const series = (rows, className, name, value) =>
    ({className, name, points: rows.map(row => [row.ended_at, value(row)])});

  show(byId('plots'),
    plot(time, {title: 'Point-read latency', format: millis, unit: 'p99', figure: latest, curve: logarithmic},
      series(seconds, 'second', 'p99', it => it.p99), series(seconds, 'first', 'p50', it => it.p50)),
    plot(time, {title: 'Point reads', format: short, unit: 'a second', figure: lately},
      series(seconds, 'first', '', it => it.reads)),
    plot(time, {title: 'Load', format: short, unit: 'rows a second', figure: lately},
      series(seconds, 'first', '', it => it.received)),
    plot(time, {title: 'Copies', format: whole, unit: `not current, of ${whole(copies.all)}`, figure: () => unwell},
      series(copyCounts, 'lagging', 'behind', it => it.lagging + it.rebuilding + it.fenced),
      series(copyCounts, 'down', 'down', it => it.down || null)));
  drawTimeline(overview.deltas, now);
}

/** A tick for each recent delta, whose height grows with the digits of its row count. */
function drawTimeline(deltas, now) {
  const width = Math.max(LEAST_MS, 1.02 * (now - (deltas.at(-1)?.committed_at ?? now)));
  const x = scale(now, width);
  const height = delta => 1 + Math.log10(1 + delta.row_count);
  const top = Math.max(...deltas.map(height));
  const d = deltas.map(it => `M${x(it.committed_at)},100v${(-100 * height(it) / top).toFixed(1)}`).join('');
  show(byId('timeline'),
    frame('When the deltas committed', [svg('path', {class: 'first ticks', d})]), axis(`${span(width)} ago`, 'now'));
}
