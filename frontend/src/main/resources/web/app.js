// Polls the master's API and renders it. Server data enters the page only as text nodes.
const REFRESH_INTERVAL_MS = 2000;
const CHART_POINT_COUNT = 60;
const WORKLOAD_CLASSES = ['stream', 'interactive', 'batch'];
const TABLE_NAMES = ['nodes', 'jobs', 'stages', 'checkpoints', 'source_offsets'];

const expandedJobKeys = new Set();
const lagHistoryByView = new Map();
let snapshot = null;
let previousSnapshot = null;

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** A column is [title, render(row), className]. renderDetails(row) may return a node to show below the row. */
function createTable(rows, columns, emptyText, renderDetails = () => null) {
  if (rows.length === 0) return createElement('p', {className: 'empty'}, emptyText);
  const table = createElement('table', {},
      createElement('tr', {}, ...columns.map(([title, , className = '']) => createElement('th', {className}, title))));
  for (const row of rows) {
    table.append(createElement('tr', {},
        ...columns.map(([, render, className = '']) => createElement('td', {className}, render(row) ?? ''))));
    const details = renderDetails(row);
    if (details) {
      table.append(createElement('tr', {className: 'details'}, createElement('td', {colSpan: columns.length}, details)));
    }
  }
  return table;
}

/** A segment is [fraction of the bar, className]. */
function createBar(segments, label) {
  const bar = createElement('span', {className: 'bar'});
  for (const [fraction, className = ''] of segments) {
    bar.appendChild(createElement('span', {className})).style.width = `${100 * Math.min(1, fraction || 0)}%`;
  }
  return createElement('span', {}, bar, label);
}

function createChart(values, formatValue) {
  if (values.length === 0) return '';
  const createSvgElement = tagName => document.createElementNS('http://www.w3.org/2000/svg', tagName);
  const maximum = Math.max(...values);
  const chart = createSvgElement('svg');
  chart.setAttribute('viewBox', `0 -0.05 ${Math.max(1, values.length - 1)} 1.1`);
  chart.setAttribute('preserveAspectRatio', 'none');
  chart.appendChild(createSvgElement('polyline'))
      .setAttribute('points', values.map((value, index) => `${index},${1 - value / (maximum || 1)}`).join(' '));
  return createElement('span', {title: `maximum ${formatValue(maximum)}`}, chart, formatValue(values.at(-1)));
}

const createState = state => createElement('span', {className: state}, state);
const sumColumn = (rows, column) => rows.reduce((sum, row) => sum + row[column], 0);
const formatCount = count => count.toLocaleString('en');
const formatMillis = millis => millis < 1000 ? `${Math.round(millis)} ms` : `${(millis / 1000).toFixed(1)} s`;

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${['B', 'KB', 'MB', 'GB', 'TB'][exponent]}`;
}

/** A part is [className, bytes]. The remainder of usedBytes, such as the cache or replicas, has no class. */
function createUsageBar(usedBytes, limitBytes, parts) {
  if (limitBytes === 0) return '';
  const allParts = [...parts, ['other', Math.max(0, usedBytes - parts.reduce((sum, [, bytes]) => sum + bytes, 0))]];
  const bar = createBar(allParts.map(([name, bytes]) => [bytes / limitBytes, name]), `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`);
  bar.title = allParts.map(([name, bytes]) => `${name}: ${formatBytes(bytes)}`).join('\n');
  return bar;
}

function createCpuBar(node) {
  const previous = previousSnapshot?.nodes.find(other => other.name === node.name && other.incarnation === node.incarnation);
  if (!previous || node.core_count === 0) return '';
  const availableMillis = (snapshot.time - previousSnapshot.time) * node.core_count;
  const segments = WORKLOAD_CLASSES.map(name => [(node[`${name}_cpu_ms`] - previous[`${name}_cpu_ms`]) / availableMillis, name]);
  const total = Math.min(1, segments.reduce((sum, [fraction]) => sum + fraction, 0));
  return createBar(segments, `${(total * node.core_count).toFixed(1)} of ${node.core_count}`);
}

function renderNodes() {
  return createTable(snapshot.nodes, [
    ['Name', node => node.name + (node.is_leader ? ' (leader)' : '')],
    ['State', node => createState(node.state)],
    ['Address', node => node.address],
    ['Cores in use', createCpuBar],
    ['Memory', node => createUsageBar(node.memory_used_bytes, node.memory_limit_bytes,
        WORKLOAD_CLASSES.map(name => [name, node[`${name}_memory_bytes`]]))],
    ['Disk', node => createUsageBar(node.disk_used_bytes, node.disk_limit_bytes,
        [['stream', node.checkpoint_disk_bytes], ['interactive', node.query_disk_bytes], ['batch', node.batch_disk_bytes]])],
    ['Cache', node => node.role === 'worker' ? formatBytes(node.cache_bytes) : '', 'number'],
    ['Tasks', node => node.role === 'worker' ? node.task_count : '', 'number'],
  ], 'No nodes.');
}

function renderStreams() {
  const views = [...Map.groupBy(snapshot.source_offsets, row => row.view_name)].map(([name, partitions]) => {
    const checkpoints = snapshot.checkpoints.filter(row => row.job_id === partitions[0].job_id)
        .sort((left, right) => left.checkpoint_id - right.checkpoint_id).slice(-CHART_POINT_COUNT);
    return {name, partitions, checkpoints, completed: checkpoints.filter(row => row.state === 'completed')};
  });
  const formatBacklog = partitions => partitions.some(row => row.end_offset === null)
      ? 'unknown' : formatCount(sumColumn(partitions, 'end_offset') - sumColumn(partitions, 'committed_offset'));
  return createTable(views, [
    ['View or sink', view => view.name],
    ['Topic', view => view.partitions[0].topic],
    ['Committed', view => formatCount(sumColumn(view.partitions, 'committed_offset')), 'number'],
    ['Backlog', view => formatBacklog(view.partitions), 'number'],
    ['Lag', view => createChart(lagHistoryByView.get(view.name), formatMillis)],
    ['Checkpoint duration', view => createChart(view.completed.map(row => row.duration_ms), formatMillis)],
    ['Snapshot size', view => createChart(view.completed.map(row => row.snapshot_bytes), formatBytes)],
    ['Aborted', view => view.checkpoints.filter(row => row.error).length, 'number'],
  ], 'No materialized views or sinks.');
}

/** Returns the largest input of a stage's finished tasks, divided by their mean input. */
function formatSkew(stage) {
  return stage.input_row_count > 0 ? (stage.max_task_input_row_count * stage.finished_task_count / stage.input_row_count).toFixed(1) : '';
}

/** Orders the stages depth first from the root, each with its depth. A shared input appears under each consumer. */
function flattenStageGraph(stages) {
  const stagesById = new Map(stages.map(stage => [String(stage.stage_id), stage]));
  const getInputs = stage => stage.input_stage_ids.split(',').flatMap(id => stagesById.get(id) ?? []);
  const expandedStages = new Set();
  const visitStage = (stage, depth) => {
    const inputs = expandedStages.has(stage) ? [] : getInputs(stage);
    expandedStages.add(stage);
    return [{...stage, depth}, ...inputs.flatMap(input => visitStage(input, depth + 1))];
  };
  const inputStages = new Set(stages.flatMap(getInputs));
  return stages.filter(stage => !inputStages.has(stage)).flatMap(stage => visitStage(stage, 0));
}

function renderJobDetails(job) {
  const stages = flattenStageGraph(snapshot.stages.filter(stage => stage.job_id === job.job_id));
  return createElement('div', {},
      createElement('pre', {}, job.sql),
      createElement('pre', {className: job.error ? 'failed' : 'queued'}, job.error ?? job.queue_reason ?? ''),
      createTable(stages, [
        ['Stage and its inputs', stage => `${'\u2003'.repeat(stage.depth)}${stage.depth > 0 ? '\u2514 ' : ''}${stage.stage_id}`],
        ['State', stage => createState(stage.state)],
        ['Tasks', createTaskBar],
        ['Retried', stage => stage.retried_task_count, 'number'],
        ['Rows in', stage => formatCount(stage.input_row_count), 'number'],
        ['Rows out', stage => formatCount(stage.output_row_count), 'number'],
        ['Output', stage => formatBytes(stage.output_bytes), 'number'],
        ['Skew', formatSkew, 'number'],
        ['Spilled', stage => formatBytes(stage.spilled_bytes), 'number'],
        ['CPU', stage => formatMillis(stage.cpu_ms), 'number'],
      ], 'Stages are shown while a query or batch job runs.'));
}

const createTaskBar = row => createBar([[row.finished_task_count / row.task_count]], `${row.finished_task_count} of ${row.task_count}`);
const getJobKey = job => `${job.job_id}/${job.name}`;
const isActive = job => job.state === 'running' || job.state === 'queued';

function toggleJob(job) {
  if (!expandedJobKeys.delete(getJobKey(job))) expandedJobKeys.add(getJobKey(job));
  renderPage();
}

async function cancelJob(job) {
  const target = job.name ?? job.job_id;
  if (confirm(`Cancel job ${target}?`)) {
    await requestJson('cancel', {method: 'POST', headers: {'X-Requested-With': 'fetch'}, body: target})
        .catch(error => alert(error.message));
  }
}

function renderJobs() {
  return createTable(snapshot.jobs, [
    ['Job', job => job.name ?? job.job_id],
    ['Kind', job => job.kind],
    ['State', job => createState(job.state)],
    ['User', job => job.user_name],
    ['Statement', job => createElement('button', {className: 'statement', onclick: () => toggleJob(job)}, job.sql)],
    ['Tasks', job => job.kind === 'stream' ? '' : createTaskBar(job)],
    ['Retried', job => job.retried_task_count, 'number'],
    ['Spilled', job => formatBytes(job.spilled_bytes), 'number'],
    ['CPU', job => formatMillis(job.cpu_ms), 'number'],
    ['Elapsed', job => formatMillis(job.elapsed_ms), 'number'],
    ['', job => isActive(job) && job.kind !== 'stream' ? createElement('button', {onclick: () => cancelJob(job)}, 'Cancel') : ''],
  ], 'No jobs yet.', job => expandedJobKeys.has(getJobKey(job)) ? renderJobDetails(job) : null);
}

function renderPage() {
  const workerCount = snapshot.nodes.filter(node => node.role === 'worker' && node.state !== 'lost').length;
  document.getElementById('summary').textContent = `Workers: ${workerCount}. Active jobs: ${snapshot.jobs.filter(isActive).length}.`;
  document.getElementById('nodes').replaceChildren(renderNodes());
  document.getElementById('streams').replaceChildren(renderStreams());
  document.getElementById('jobs').replaceChildren(renderJobs());
}

async function requestJson(path, options) {
  // An absolute URL, because fetch refuses a relative one if the page's URL contains credentials.
  const response = await fetch(`${location.origin}/api/${path}`, options);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function loadSnapshot() {
  const tables = await Promise.all(TABLE_NAMES.map(async name => [name, await requestJson(name)]));
  previousSnapshot = snapshot;
  snapshot = {...Object.fromEntries(tables), time: performance.now()};
  for (const [name, partitions] of Map.groupBy(snapshot.source_offsets, row => row.view_name)) {
    const lagMillis = 1000 * Math.max(...partitions.map(row => row.lag_seconds ?? 0));
    lagHistoryByView.set(name, [...lagHistoryByView.get(name) ?? [], lagMillis].slice(-CHART_POINT_COUNT));
  }
}

async function refreshPage() {
  const errorElement = document.getElementById('error');
  try {
    if (!document.getElementById('paused').checked && !(document.hidden && snapshot)) {
      await loadSnapshot();
      renderPage();
      errorElement.hidden = true;
    }
  } catch (error) {
    errorElement.textContent = `Cannot update the page: ${error.message}`;
    errorElement.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
