// Renders one page of jobs.
import {createElement, createState, createTable} from './dom.js';
import {formatMillis, formatTime} from './format.js';
import {listLiveWorkers} from './nodes.js';
import {createTaskBar, formatCpuTime, formatSpilledBytes, getBaseJobId, renderStages} from './stages.js';

const HIDDEN_TEXT = '<insufficient privilege>';

/** The outputs of one source share a job_id, and can have one name in several schemas. */
export const getJobKey = job => job.kind === 'stream' ? `${job.job_id}/${job.name}/${job.submitted_at}` : job.job_id;
const isScheduled = job => job.state === 'queued' && /^(first due|due after job)/.test(job.queue_reason ?? '');
const isPaused = job => job.state !== 'running' && job.queue_reason === 'paused';
/** The counters of another role's job are null. */
const hasCounters = job => job.task_count !== null;
export const isUnfinished = job => job.kind !== 'stream' && !isScheduled(job) && !isPaused(job) && ['running', 'queued'].includes(job.state);

/** Refines the states 'queued' and 'running' of system.jobs. */
export function deriveJobState(job, snapshot) {
  if (isScheduled(job)) return 'scheduled';
  if (isPaused(job)) return 'paused';
  if (job.state !== 'running') return job.state;
  if (job.kind === 'stream') {
    return snapshot.streams.find(stream => stream.job_id === job.job_id && stream.name === job.name && stream.state === 'running')?.derivedState ?? 'unknown';
  }
  return job.queue_reason || listLiveWorkers(snapshot.nodes).length === 0 ? 'stalled' : 'running';
}

/** Members of the owning role see a job's SQL. They may cancel a durable job, but not a session job. */
function canCancelJob(job, user) {
  return isUnfinished(job) && (job.name === null ? user.is_superuser || user.name === job.user_name : job.sql !== HIDDEN_TEXT);
}

function formatTimes(job) {
  const submittedMillis = Date.parse(job.submitted_at);
  const parts = [`Job ${job.job_id}`, `submitted ${formatTime(submittedMillis)}`];
  if (job.kind !== 'stream' && job.state !== 'queued') {
    parts.push(`queued for ${formatMillis(job.queue_ms)}`);
    if (job.queue_ms < job.elapsed_ms) parts.push(`started ${formatTime(submittedMillis + job.queue_ms)}`);
    if (job.state !== 'running') parts.push(`finished ${formatTime(submittedMillis + job.elapsed_ms)}`);
  }
  const counters = hasCounters(job) ? ` Retried tasks: ${job.retried_task_count}. Spilled: ${formatSpilledBytes(job)}.` : '';
  return `${parts.join(', ')}.${counters}`;
}

function renderState(job, snapshot) {
  const state = createState(deriveJobState(job, snapshot));
  return isPaused(job) && job.state !== 'queued'
      ? createElement('div', {}, state, createElement('div', {className: 'empty'}, `last run ${job.state}`)) : state;
}

/** stageRows is null until they are loaded. */
function renderDetails(job, stageRows) {
  return createElement('div', {},
      createElement('pre', {}, job.sql),
      createElement('pre', {className: job.error ? 'failed' : 'queued'}, job.error ?? job.queue_reason ?? ''),
      createElement('p', {className: 'empty'}, formatTimes(job)),
      job.kind === 'stream' || stageRows === null ? '' : renderStages(stageRows, job.tasks, job.runNumber));
}

/** stagesByJobKey has an entry for each expanded job. */
export function renderJobs(snapshot, stagesByJobKey, {toggleJob, cancelJob}) {
  const tasksByJobId = Map.groupBy(snapshot.tasks, getBaseJobId);
  const jobs = snapshot.job_page.jobs.map(job => ({
    ...job,
    tasks: isUnfinished(job) ? tasksByJobId.get(job.job_id) ?? [] : [],
    runNumber: snapshot.job_page.run_numbers[job.job_id] ?? 0,
  }));
  const isExpanded = job => stagesByJobKey.has(getJobKey(job));
  return createTable(jobs, getJobKey, [
    ['Job', job => createElement('div', {className: 'job-name'}, job.name ?? job.job_id)],
    ['Kind', job => job.kind],
    ['State', job => renderState(job, snapshot)],
    ['User', job => createElement('div', {className: 'user-name'}, job.user_name)],
    ['Statement', job => createElement('button', {ariaExpanded: String(isExpanded(job)), onclick: () => toggleJob(job)}, job.sql), 'statement'],
    ['Tasks', job => job.kind === 'stream' || (job.state === 'queued' && !isUnfinished(job)) || !hasCounters(job) ? '' : createTaskBar(job)],
    ['CPU', job => hasCounters(job) ? formatCpuTime(job) : '', 'number'],
    ['Submitted', job => formatTime(job.submitted_at), 'number'],
    ['Elapsed', job => formatMillis(job.elapsed_ms), 'number'],
    ['', job => canCancelJob(job, snapshot.user) ? createElement('button', {className: 'cancel', onclick: () => cancelJob(job)}, 'Cancel') : ''],
  ], 'No matching jobs.', job => isExpanded(job) ? renderDetails(job, stagesByJobKey.get(getJobKey(job))) : null);
}
