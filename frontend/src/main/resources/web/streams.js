// Derives the state of each view and sink, and renders them.
import {createChart, createElement, createState, createTable} from './dom.js';
import {formatBytes, formatCount, formatMillis, formatQuantity, sumColumn} from './format.js';
import {listLiveWorkers} from './nodes.js';

const CHART_POINT_COUNT = 60;
const MIN_STALLED_AGE_MS = 30_000;
const STALLED_INTERVAL_COUNT = 3;

const getStreamKey = stream => JSON.stringify([stream.job_id, stream.schema_name, stream.name]);

/** Returns [state, cause]. The state is 'running' only if the stream is known to make progress. */
function deriveState(stream, snapshot) {
  if (stream.state !== 'running') return [stream.state, stream.error];
  if (listLiveWorkers(snapshot.nodes).length === 0) return ['stalled', 'No worker is running.'];
  const job = snapshot.job_page.active_jobs.find(row => row.job_id === stream.job_id && row.name === stream.name && row.state === 'running');
  if (!job) return ['unknown', 'No master reports this stream.'];
  if (job.error) return ['restarting', job.error];
  if (stream.lagMillis === null) return ['unknown', 'Kafka does not answer, so the backlog and the lag are unknown.'];
  const maxAgeMillis = Math.max(MIN_STALLED_AGE_MS, STALLED_INTERVAL_COUNT * stream.checkpoint_interval_ms);
  if ((stream.checkpointAgeMillis ?? job.elapsed_ms) > maxAgeMillis) {
    return ['stalled', `No checkpoint has completed in the last ${formatMillis(maxAgeMillis)}.`];
  }
  return stream.lagMillis > maxAgeMillis ? ['lagging', null] : ['running', null];
}

/** Joins each row of snapshot.streams with its offsets and checkpoints. previousStreams has the lag history. */
export function summarizeStreams(snapshot, previousStreams) {
  const offsetsByKey = Map.groupBy(snapshot.source_offsets, row => getStreamKey({...row, name: row.view_name}));
  const checkpointsByJobId = Map.groupBy(snapshot.checkpoints.toSorted((left, right) => left.checkpoint_id - right.checkpoint_id), row => row.job_id);
  const lagHistoryByKey = new Map(previousStreams.map(stream => [getStreamKey(stream), stream.lagHistory]));
  return snapshot.streams.map(row => {
    const partitions = offsetsByKey.get(getStreamKey(row)) ?? [];
    // A source's checkpoints do not include its paused and failed outputs.
    const checkpoints = row.state === 'running' ? checkpointsByJobId.get(row.job_id) ?? [] : [];
    const completed = checkpoints.filter(checkpoint => checkpoint.state === 'completed').slice(-CHART_POINT_COUNT);
    const lagMillis = (row.has_source && partitions.length === 0) || partitions.some(partition => partition.lag_seconds === null)
        ? null : 1000 * Math.max(row.publication_lag_seconds ?? 0, ...partitions.map(partition => partition.lag_seconds));
    const stream = {
      ...row, partitions, completed, lagMillis,
      qualifiedName: `${row.schema_name}.${row.name}`,
      abortedCount: checkpoints.slice(-CHART_POINT_COUNT).filter(checkpoint => checkpoint.error).length,
      checkpointAgeMillis: completed.length === 0 ? null : Math.max(0, Date.parse(snapshot.job_page.time) - Date.parse(completed.at(-1).completed_at)),
      lagHistory: lagMillis === null ? [] : [...lagHistoryByKey.get(getStreamKey(row)) ?? [], [Date.parse(snapshot.job_page.time), lagMillis]].slice(-CHART_POINT_COUNT),
    };
    [stream.derivedState, stream.cause] = deriveState(stream, snapshot);
    return stream;
  }).sort((left, right) => left.qualifiedName.localeCompare(right.qualifiedName));
}

function renderBacklog({partitions, unpublished_checkpoints: checkpointCount}) {
  return createElement('div', {}, formatCount(sumColumn(partitions, 'end_offset') - sumColumn(partitions, 'committed_offset')),
      createElement('div', {className: 'empty'}, checkpointCount > 0 ? formatQuantity(checkpointCount, 'unpublished checkpoint') : ''));
}

export function renderStreams(streams) {
  const renderIfKnown = render => stream => stream.lagMillis === null ? createState('unknown') : render(stream);
  return createTable(streams, getStreamKey, [
    ['View or sink', stream => stream.qualifiedName, 'name'],
    ['State', stream => createState(stream.derivedState)],
    ['Topic', stream => stream.partitions[0]?.topic, 'name'],
    ['Committed', stream => formatCount(sumColumn(stream.partitions, 'committed_offset')), 'number'],
    ['Rejected', stream => stream.error_row_count === null
      ? '' : createElement('span', {className: stream.error_row_count > 0 ? 'failed' : ''}, formatCount(stream.error_row_count)), 'number'],
    ['Backlog', renderIfKnown(renderBacklog), 'number'],
    ['Lag', renderIfKnown(stream => createChart(stream.lagHistory, formatMillis))],
    ['Checkpoint age', stream => stream.checkpointAgeMillis === null ? '' : formatMillis(stream.checkpointAgeMillis), 'number'],
    ['Checkpoint duration', stream => createChart(stream.completed.map(row => [Date.parse(row.completed_at), row.duration_ms]), formatMillis)],
    ['Snapshot size', stream => createChart(stream.completed.map(row => [Date.parse(row.completed_at), row.snapshot_bytes]), formatBytes)],
    ['Aborted', stream => stream.state === 'running' ? stream.abortedCount : '', 'number'],
  ], 'No materialized views or sinks.', stream => stream.cause && createElement('pre', {className: stream.derivedState}, stream.cause));
}
