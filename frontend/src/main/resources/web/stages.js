// Renders the stage graph of one job.
import {createBar, createElement, createState, createTable} from './dom.js';
import {formatBytes, formatCompactCount, formatMillis, sumColumn} from './format.js';

const MAX_SHOWN_QUERY_COUNT = 10;

/** Returns the run number in the job_id of a durable job's stage or task, or 0. */
const getRunNumber = row => Number(row.job_id.match(/\.r(\d+)(\.|$)/)?.[1] ?? 0);
export const getBaseJobId = row => row.job_id.replace(/(-\d+-\d+)\..*$/, '$1');

/** row is a job or a stage. Its counters cover finished attempts, and row.tasks has the live ones. */
export function createTaskBar(row) {
  // A task has one row for each driver of each attempt.
  const runningCount = new Set(row.tasks.filter(task => task.state === 'running').map(task => `${task.job_id}/${task.stage_id}/${task.task_index}`)).size;
  return createBar([[row.finished_task_count / row.task_count], [runningCount / row.task_count, 'in-progress']],
      createElement('span', {}, `${row.finished_task_count} of ${row.task_count}`,
          createElement('div', {className: 'empty'}, runningCount > 0 ? `${runningCount} running` : '')));
}

const sumWithTasks = (row, column, taskColumn = column) => row[column] + sumColumn(row.tasks, taskColumn);
export const formatCpuTime = row => formatMillis(sumWithTasks(row, 'cpu_ms', 'busy_ms'));
export const formatSpilledBytes = row => formatBytes(sumWithTasks(row, 'spilled_bytes'));

/** Returns the largest input of a stage's finished tasks, divided by their mean input. */
function formatSkew(stage) {
  return stage.input_row_count > 0 && stage.finished_task_count > 0
      ? (stage.max_task_input_row_count * stage.finished_task_count / stage.input_row_count).toFixed(1) : '';
}

function describeWait(operatorName) {
  if (operatorName === 'TableScan') return 'storage';
  return /Exchange|Remote/.test(operatorName) ? 'earlier stages or the network' : 'memory, disk or other drivers';
}

/** Lists where the tasks of a stage have spent their time. Unlike CPU time, busy time includes that of a descheduled thread. */
function renderTimes(stage) {
  const lines = [...stage.operator_times.matchAll(/(\w+) cpu=(\d+)ms wait=(\d+)ms/g)].map(([, name, busyMillis, waitMillis]) =>
      `${name}: ${formatMillis(busyMillis)} busy${waitMillis > 0 ? `, ${formatMillis(waitMillis)} waiting for ${describeWait(name)}` : ''}`);
  if (stage.slowest_worker) lines.push(`Slowest task: ${formatMillis(stage.slowest_task_ms)} on ${stage.slowest_worker}`);
  return lines.map(line => createElement('div', {className: 'empty time'}, line));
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

/** Renders the queries of run runNumber among stageRows: the last one, and the slowest of the others. */
export function renderStages(stageRows, tasks, runNumber) {
  const queries = [...Map.groupBy(stageRows.filter(stage => getRunNumber(stage) === runNumber), stage => stage.job_id).values()];
  if (queries.length <= 1) return renderQuery(queries[0] ?? [], tasks, runNumber);
  const shownQueries = new Set([queries.at(-1),
    ...queries.slice(0, -1).sort((left, right) => sumColumn(right, 'elapsed_ms') - sumColumn(left, 'elapsed_ms')).slice(0, MAX_SHOWN_QUERY_COUNT - 1)]);
  return createElement('div', {},
      shownQueries.size < queries.length
          ? createElement('p', {className: 'empty'}, `${shownQueries.size} of the ${queries.length} retained queries are shown: the last one and the slowest.`) : '',
      ...queries.flatMap((query, index) => shownQueries.has(query)
          ? [createElement('p', {}, `Query ${index + 1} of ${queries.length}`), renderQuery(query, tasks, runNumber)] : []));
}

/** Renders the stages of one query, with the progress of the job's live tasks. */
function renderQuery(stageRows, tasks, runNumber) {
  const stagesById = new Map(stageRows.map(stage => [stage.stage_id, stage]));
  const stages = flattenStageGraph([...stagesById.values()]).map((stage, index) => ({
    ...stage, index,
    tasks: tasks.filter(task => stage.state === 'running' && task.job_id === stage.job_id && task.stage_id === stage.stage_id),
  }));
  return createTable(stages, stage => stage.index, [
    [runNumber > 0 ? `Stage of run ${runNumber}` : 'Stage', stage => `${'\u2002'.repeat(stage.depth)}${stage.depth > 0 ? '\u2514 ' : ''}${stage.stage_id}`],
    ['State', stage => createState(stage.state)],
    ['Operators and tables', stage => createElement('div', {}, stage.operators, createElement('div', {className: 'tables'}, stage.table_names), ...renderTimes(stage)), 'name operators'],
    ['Tasks', createTaskBar],
    ['Retried', stage => stage.retried_task_count, 'number'],
    ['Rows in', stage => formatCompactCount(sumWithTasks(stage, 'input_row_count')), 'number'],
    ['Rows out', stage => formatCompactCount(sumWithTasks(stage, 'output_row_count')), 'number'],
    ['Output', stage => formatBytes(stage.output_bytes), 'number'],
    ['Skew', formatSkew, 'number'],
    ['Spilled', formatSpilledBytes, 'number'],
    ['CPU', formatCpuTime, 'number cpu'],
    ['Elapsed', stage => formatMillis(stage.elapsed_ms), 'number'],
  ], 'No stages: the job has run no task, its stages have expired, or your role may not see them.');
}
