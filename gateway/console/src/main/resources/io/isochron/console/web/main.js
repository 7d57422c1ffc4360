// Signing in, and the loop that asks the gateway for an overview.

import {byId, show} from './dom.js';
import {updateMap} from './map.js';
import {setHeadline, updatePanels} from './panels.js';
import {updatePlots} from './plots.js';

const PAUSE_MS = 500;
const TIMEOUT_MS = 20_000;

// The token is no cookie, since a browser would send that to every other port of the host too.
const token = () => sessionStorage.getItem('token');

function call(method, path, body) {
  const headers = token() ? {Authorization: `Bearer ${token()}`} : {};
  return fetch(`api/${path}`, {method, headers, body, signal: AbortSignal.timeout(TIMEOUT_MS)});
}

/** Starts afresh, so that nothing of one user's stays in the page for the next. */
function leave(reason) {
  sessionStorage.clear();
  sessionStorage.setItem('reason', reason);
  location.reload();
}

function stale(reason) {
  document.body.classList.add('stale');
  setHeadline('down', reason);
}

async function refresh() {
  const response = await call('GET', 'overview');
  if (response.status === 401) return leave(`Your session has ended: ${await response.text()}`);
  if (!response.ok) return stale(`No news: ${await response.text()}`);
  const overview = await response.json();
  const copies = updateMap(overview);
  updatePlots(overview, copies);
  updatePanels(overview, copies);
  document.body.classList.remove('stale');
}

async function watch() {
  byId('login').hidden = true;
  byId('console').hidden = false;
  while (token()) {
    const began = performance.now();
    await refresh().catch(error => stale(`No news from this gateway: ${error.message}`));
    // Resting as long as the answer took spares a busy gateway. A hidden page gets no frame.
    await new Promise(wake => setTimeout(wake, Math.max(PAUSE_MS, performance.now() - began)));
    await new Promise(requestAnimationFrame);
  }
}

async function signIn(form) {
  const response = await call('POST', 'login', new URLSearchParams(new FormData(form)));
  const text = (await response.text()).trim();
  if (!response.ok) throw new Error(text);
  sessionStorage.setItem('token', text);
  form.reset();
  watch();
}

byId('login').addEventListener('submit', event => {
  event.preventDefault();
  signIn(event.target).catch(error => show(byId('refusal'), error.message));
});
byId('logout').addEventListener('click', () => call('POST', 'logout').finally(() => leave('')));

const root = document.documentElement;
root.dataset.theme = localStorage.getItem('theme') ?? '';
byId('theme').addEventListener('click', () => {
  const now = root.dataset.theme || (matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light');
  root.dataset.theme = now === 'dark' ? 'light' : 'dark';
  localStorage.setItem('theme', root.dataset.theme);
});

if (token()) {
  watch();
} else {
  byId('login').hidden = false;
  show(byId('refusal'), sessionStorage.getItem('reason') || null);
  sessionStorage.clear();
  byId('login').password.focus();
}
