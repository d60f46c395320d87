// Polls the master's API, and renders the page and its health verdict.
import {createElement, createState, updateChildren} from './dom.js';
import {formatQuantity, formatTime} from './format.js';
import {deriveJobState, getJobKey, isUnfinished, renderJobs} from './jobs.js';
import {renderLoad} from './load.js';
import {addCoreUsage, createNodeLink, getNodeState, listLiveWorkers, renderNodes, renderUsage} from './nodes.js';
import {renderProjections} from './projections.js';
import {renderStreams, summarizeStreams} from './streams.js';

const REFRESH_INTERVAL_MS = 2000;
const WARNING_DELAY_MS = 4000;
const REQUEST_TIMEOUT_MS = 20_000;
const SEARCH_DELAY_MS = 250;
const MAX_LISTED_NAME_COUNT = 5;
const MAX_CONFIRMED_SQL_LENGTH = 300;

/** The stage rows of each expanded job; null until they are loaded. */
const stagesByJobKey = new Map();
/** The state and submission time of each finished job when its stages were loaded. */
const loadedVersionsByJobKey = new Map();
let snapshot = null;
let refreshError = null;
let pageIndex = 0;
let refreshTimer;
let previousRequest = Promise.resolve();
let refreshController = new AbortController();

const getElement = id => document.getElementById(id);
const updateElement = (id, ...children) => updateChildren(getElement(id), [...createElement('div', {}, ...children).childNodes]);

/** Returns one line for each state in which a node, stream or named job needs attention. */
function listProblems(failedJobNames) {
  const entries = [
    ...snapshot.nodes.filter(node => getNodeState(node) === 'lost').map(node => [`lost ${node.role}`, node.name]),
    ...snapshot.streams.filter(stream => stream.derivedState !== 'running')
        .map(stream => [`${stream.derivedState.replace('unknown', 'unreachable')} stream`, stream.qualifiedName]),
    ...failedJobNames.map(name => ['failed job', name]),
    ...snapshot.job_page.active_jobs.filter(job => isUnfinished(job) && deriveJobState(job, snapshot) === 'stalled')
        .map(job => ['stalled job', job.name ?? job.job_id]),
  ];
  const problems = [...Map.groupBy(entries, ([label]) => label)].map(([label, group]) =>
      `${formatQuantity(group.length, label)}: ${group.slice(0, MAX_LISTED_NAME_COUNT).map(([, name]) => name).join(', ')}`
      + (group.length > MAX_LISTED_NAME_COUNT ? ', \u2026' : ''));
  if (listLiveWorkers(snapshot.nodes).length === 0) problems.unshift('No worker is running');
  if (!snapshot.nodes.some(node => node.is_leader)) problems.unshift('No master is the leader');
  return problems;
}

function renderHeader() {
  const isStale = refreshError !== null || snapshot === null || getElement('paused').checked;
  const problems = isStale ? [] : listProblems(snapshot.job_page.failed_job_names);
  // A job usually fails because of its own statement.
  const verdict = !isStale && listProblems([]).length > 0 ? 'degraded' : 'healthy';
  document.body.classList.toggle('stale', isStale);
  updateElement('health', createState(isStale ? 'unknown' : verdict));
  updateElement('problems', ...problems.map(problem => createElement('li', {}, problem)));
  const masters = snapshot?.nodes.filter(node => node.http_port) ?? [];
  getElement('error').hidden = refreshError === null;
  updateElement('error', `Cannot update the page: ${refreshError}.`,
      snapshot ? ` The data below is from ${formatTime(snapshot.job_page.time)}. Masters:` : '',
      ...masters.flatMap(master => [' ', createNodeLink(master)]));
}

function renderPage() {
  renderHeader();
  if (snapshot === null) return;
  const page = snapshot.job_page;
  updateElement('summary', [formatQuantity(listLiveWorkers(snapshot.nodes).length, 'worker'), formatQuantity(snapshot.streams.length, 'stream'),
    formatQuantity(page.active_jobs.filter(isUnfinished).length, 'active job')].join(', '));
  getElement('failures').hidden = page.recent_failure_count === 0;
  updateElement('failures', `${formatQuantity(page.recent_failure_count, 'failure')} in the last hour`);
  updateElement('load', ...renderLoad(snapshot.load_samples, snapshot.nodes));
  updateElement('usage', renderUsage(snapshot.nodes));
  updateElement('nodes', renderNodes(snapshot.nodes));
  updateElement('streams', renderStreams(snapshot.streams));
  updateElement('projections', ...renderProjections(snapshot.projections));
  updateElement('jobs', renderJobs(snapshot, stagesByJobKey, {toggleJob, cancelJob}));
  updateElement('page-number', `Page ${pageIndex + 1}`);
  getElement('newer').disabled = pageIndex === 0;
  getElement('older').disabled = !page.has_next_page;
}

/** Sends one request at a time, because each is a session that counts towards its role's CONNECTION LIMIT. */
function requestJson(path, options) {
  const result = previousRequest.then(() => fetchJson(path, options));
  previousRequest = result.catch(() => null);
  return result;
}

async function fetchJson(path, options) {
  // An absolute URL, because fetch refuses a relative one if the page's URL contains credentials.
  const response = await fetch(`${location.origin}/api/${path}`, options);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Loads the stages of an active job on each call, and those of a finished job until none is active. */
async function loadStages(job, signal) {
  const key = getJobKey(job);
  const version = `${job.state}/${job.submitted_at}`;
  if (!stagesByJobKey.has(key) || job.kind === 'stream' || loadedVersionsByJobKey.get(key) === version) return;
  const stages = await requestJson(`job_stages?${new URLSearchParams({job_id: job.job_id})}`, {signal});
  if (!stagesByJobKey.has(key)) return;
  stagesByJobKey.set(key, stages);
  if (![job, ...stages].some(isUnfinished)) loadedVersionsByJobKey.set(key, version);
}

async function loadJobs(signal) {
  const filter = new URLSearchParams({state: getElement('state').value, search: getElement('search').value, page: pageIndex});
  const page = await requestJson(`job_page?${filter}`, {signal});
  await Promise.all(page.jobs.map(job => loadStages(job, signal)));
  // Tasks are read last, so that an attempt is not counted as both finished and live. The request goes to every worker.
  return {job_page: page, tasks: page.jobs.some(isUnfinished) ? await requestJson('tasks', {signal}) : []};
}

async function loadSnapshot(signal) {
  const loadTable = async name => ({[name]: await requestJson(name, {signal})});
  const next = Object.assign({}, ...await Promise.all([
    loadJobs(signal),
    loadTable('nodes').then(table => ({...table, nodesMillis: performance.now()})),
    ...['streams', 'checkpoints', 'source_offsets', 'load_samples'].map(loadTable),
    snapshot ? {user: snapshot.user} : loadTable('user'),
  ]));
  next.projections = next.user.is_superuser ? await requestJson('projections', {signal}) : [];
  addCoreUsage(next.nodes, snapshot?.nodes ?? [], next.nodesMillis - snapshot?.nodesMillis);
  return {...next, streams: summarizeStreams(next, snapshot?.streams ?? [])};
}

/** Updates the page, also while updates are paused. It supersedes a refresh in progress. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  refreshController.abort();
  refreshController = new AbortController();
  const {signal} = refreshController;
  const warningTimer = setTimeout(() => {
    refreshError ??= `this master has not answered for ${WARNING_DELAY_MS / 1000} s. It may be stopped, overloaded or without a quorum`;
    renderHeader();
  }, WARNING_DELAY_MS);
  try {
    snapshot = await loadSnapshot(AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]));
    refreshError = null;
  } catch (error) {
    if (signal.aborted) return;
    refreshError = error.name === 'TimeoutError' || error instanceof TypeError ? `this master does not answer (${error.message})` : error.message;
  } finally {
    clearTimeout(warningTimer);
  }
  scheduleRefresh(pollMaster, REFRESH_INTERVAL_MS);
  renderPage();
}

function scheduleRefresh(callback, delayMillis) {
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(callback, delayMillis);
}

function pollMaster() {
  if (getElement('paused').checked || document.hidden) renderHeader();
  else refreshPage();
}

function showJobPage(index, delayMillis = 0) {
  pageIndex = Math.max(0, index);
  refreshController.abort();
  scheduleRefresh(refreshPage, delayMillis);
}

function toggleJob(job) {
  loadedVersionsByJobKey.delete(getJobKey(job));
  if (!stagesByJobKey.delete(getJobKey(job))) {
    stagesByJobKey.set(getJobKey(job), null);
    loadStages(job, AbortSignal.timeout(REQUEST_TIMEOUT_MS)).catch(error => { refreshError = error.message; }).then(renderPage);
  }
  renderPage();
}

async function cancelJob(job) {
  const target = job.name ?? job.job_id;
  if (confirm(`Cancel job ${target} of user ${job.user_name}?\n\n${job.sql.slice(0, MAX_CONFIRMED_SQL_LENGTH)}`)) {
    await requestJson('cancel', {method: 'POST', headers: {'X-Requested-With': 'fetch'}, body: target, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)})
        .catch(error => alert(error.message));
    refreshPage();
  }
}

getElement('paused').onchange = pollMaster;
document.onvisibilitychange = pollMaster;
getElement('state').onchange = () => showJobPage(0);
getElement('search').oninput = () => showJobPage(0, SEARCH_DELAY_MS);
getElement('newer').onclick = () => showJobPage(pageIndex - 1);
getElement('older').onclick = () => showJobPage(pageIndex + 1);
getElement('failures').onclick = () => {
  getElement('state').value = 'failed';
  getElement('search').value = '';
  showJobPage(0);
};
refreshPage();
