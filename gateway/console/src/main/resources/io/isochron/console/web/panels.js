// The headline, and the lists of deltas, writes and nodes.

import {byId, el, show, titled} from './dom.js';
import {bytes, clock, count, list, span, whole} from './words.js';

/** Copies are always a moment behind a busy writer, which is no news. */
const NOTABLE_LAG_MS = 2000;
const NOTABLE_STANDBY_LAG_S = 10;

const text = value => titled(el('td', 'name', value ?? ''), value ?? '');
const number = value => el('td', 'number', value == null ? '' : whole(value));

function table(rows, ifNone, columns) {
  if (rows.length === 0) return el('p', 'empty', ifNone);
  const cells = row => Object.values(columns).map(cell => cell(row));
  const sample = cells(rows[0]);
  return el('table', '',
    el('thead', '', el('tr', '', ...Object.keys(columns).map((name, i) => el('th', sample[i].className, name)))),
    el('tbody', '', ...rows.map(row => el('tr', '', ...cells(row)))));
}

export function setHeadline(className, words) {
  byId('headline').className = className;
  show(byId('headline'), words);
  document.title = className === 'current' ? 'Isochron' : `${words} · Isochron`;
}

/** The one thing that most needs attention. */
function headline({nodes, tables, troubles}, copies) {
  const down = nodes.filter(node => node.state === 'down').map(node => node.name);
  const some = n => (n === 1 ? '1 copy is' : `${whole(n)} copies are`);
  const healing = nodes.some(node => node.trouble?.includes('healing: ')) ? ', and the cluster is healing' : '';
  if (down.length) return ['down', `${list(down)} ${down.length > 1 ? 'are' : 'is'} down${healing}`];
  if (copies.down) return ['down', `${some(copies.down)} down`];
  if (tables.some(it => it.damaged_cold_files)) return ['down', 'Cold history is damaged'];
  if (troubles.length) return ['down', troubles[0].trouble + (troubles.length > 1 ? ` (and ${troubles.length - 1} more in sys.troubles)` : '')];
  if (copies.fenced) return ['fenced', `${some(copies.fenced)} fenced, and will be rebuilt`];
  if (copies.rebuilding) return ['rebuilding', `${some(copies.rebuilding)} being rebuilt`];
  if (copies.lagging && !copies.lag) return ['lagging', `${some(copies.lagging)} catching up`];
  if (copies.lag?.ms > NOTABLE_LAG_MS) return ['lagging', `${some(copies.lagging)} behind, by ${copies.lag.text}`];
  return ['current', 'Every node is up, and every engine is keeping up'];
}

/** A cluster that is not the primary says so before all else. */
function withRole([site], [className, words]) {
  if (site.role === 'primary') return [className, words];
  if (site.role === 'fenced') return ['fenced', `Read-only, since its standby was promoted. ${words}`];
  const lag = `Standby, ${span(site.lag_seconds * 1000)} behind its primary`;
  if (site.trouble) return ['down', `${lag}, and not following: ${site.trouble}`];
  return [className === 'current' && site.lag_seconds > NOTABLE_STANDBY_LAG_S ? 'lagging' : className, `${lag}. ${words}`];
}

function nodeChip(node) {
  const remark = node.state === 'up' ? node.is_leader && 'leader' : node.state.replace('_', ' ');
  return titled(
    el('li', node.state, el('i'), node.name, remark ? el('span', 'word', remark) : null,
      node.trouble ? el('small', 'trouble', node.trouble) : null),
    node.address ? `${node.address}, on ${node.machine}` : '');
}

/** The largest zone and the largest machine, and any other whose loss would stop reads or writes. */
function worthShowing(domains) {
  const largest = [...Map.groupBy(domains, it => it.kind).values()].map(ofKind => ofKind[0]);
  return domains.filter(it => largest.includes(it) || !it.could_lose);
}

function forecast(disk) {
  const watched = span(disk.watched_seconds * 1000);
  return disk.days_left == null
    ? `It has not filled in the last ${watched}.`
    : `Full in ${disk.days_left} days, at the rate of the last ${watched}: ${disk.advice}.`;
}

function outlook(domain) {
  if (!domain.could_lose) return `The cluster would stop: ${domain.trouble}`;
  return domain.could_heal ? 'The cluster would serve on, and heal' : `The cluster would serve on, but ${domain.trouble}`;
}

export function updatePanels(overview, copies) {
  const {deltas, writes, consumers, nodes, domains, disks, session: [session]} = overview;
  setHeadline(...withRole(overview.replication, headline(overview, copies)));
  show(byId('latest'), `Delta ${whole(session.delta)}`);
  show(byId('user'), session.user_name);

  show(byId('deltas-note'), deltas.length ? `the latest ${count(deltas.length, 'commit')}` : null);
  show(byId('deltas'), table(deltas, 'There is no recent delta that you may see.', {
    Delta: it => number(it.delta),
    Committed: it => titled(el('td', '', clock(it.committed_at)), new Date(it.committed_at).toISOString()),
    Rows: it => number(it.row_count),
    Tables: it => text(it.tables),
    Label: it => text(it.label),
    User: it => text(it.user_name),
  }));
  show(byId('writes'), table(writes, 'None.', {
    Write: it => text(String(it.write_id)),
    'Open for': it => text(span(session.clock - it.opened_at)),
    Rows: it => number(it.row_count),
    Phase: it => text(it.waiting_on ? `${it.phase}, waits for ${it.waiting_on}` : it.phase),
    Tables: it => text(it.tables),
    Label: it => text(it.label),
    User: it => text(it.user_name),
    Gateway: it => text(it.gateway),
  }));

  show(byId('consumers'), table(consumers, 'None.', {
    Name: it => text(it.name),
    Tables: it => text(it.tables ?? 'the whole cluster'),
    Delta: it => number(it.delta),
    Behind: it => text(it.state === 'lost' ? 'too far: its changes are gone' : count(it.deltas_behind, 'delta')),
    'Last moved': it => text(`${span(Math.max(0, session.clock - it.advanced_at))} ago`),
  }));

  show(byId('domains'), table(worthShowing(domains), 'Only a superuser sees machines and zones.', {
    Lost: it => text(`${it.kind} ${it.name}`),
    Holds: it => text(bytes(it.bytes)),
    Then: it => el('td', 'prose', outlook(it)),
  }));

  show(byId('disks'), table(disks, 'Only a superuser sees disks.', {
    Node: it => text(it.node),
    Free: it => text(bytes(it.free_bytes)),
    Forecast: it => el('td', 'prose', forecast(it)),
  }));

  const byNumber = new Intl.Collator('en', {numeric: true});
  const roles = Map.groupBy(nodes.toSorted((a, b) => byNumber.compare(a.name, b.name)), node => node.role);
  show(byId('nodes-note'), `${whole(nodes.filter(it => it.state !== 'down').length)} of ${whole(nodes.length)} up`);
  show(byId('nodes'), ...[...roles].flatMap(([role, members]) =>
    [el('span', 'quiet', role), el('ul', '', ...members.map(nodeChip))]));
}
