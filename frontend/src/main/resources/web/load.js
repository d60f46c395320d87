// Renders the charts of system.load_samples.
import {createChart, createElement} from './dom.js';
import {formatCompactCount, formatMillis, formatTime, sumColumn} from './format.js';

const SAMPLE_INTERVAL_MS = 10_000;

const findMaximum = (samples, column) => Math.max(...samples.map(sample => sample[column]));

/** A master counts its own queries and keeps its samples in memory, so those of a stopped master are missing. */
function describeMissingSamples(samples, nodes) {
  const startMillis = Math.min(...samples.map(sample => Date.parse(sample.sampled_at)));
  const samplesByMaster = Map.groupBy(samples, sample => sample.master_name);
  const gaps = nodes.filter(node => node.role === 'master').flatMap(({name}) => {
    const firstMillis = Date.parse(samplesByMaster.get(name)?.[0].sampled_at);
    if (Number.isNaN(firstMillis)) return [name];
    return firstMillis - startMillis > 2 * SAMPLE_INTERVAL_MS ? [`${name} before ${formatTime(firstMillis)}`] : [];
  });
  return gaps.length === 0 ? '' : `The query charts omit ${gaps.join(', ')}.`;
}

export function renderLoad(samples, nodes) {
  const intervals = [...Map.groupBy(samples, sample => Math.floor(Date.parse(sample.sampled_at) / SAMPLE_INTERVAL_MS))]
      .sort(([left], [right]) => left - right).map(([, masterSamples]) => masterSamples);
  const createFigure = (title, getValue, formatValue) => createElement('figure', {},
      createElement('figcaption', {}, title, createElement('div', {className: 'empty'},
          `at most ${formatValue(Math.max(...intervals.map(getValue)))} since ${formatTime(intervals[0][0].sampled_at)}`)),
      createChart(intervals.map(rows => [Date.parse(rows[0].sampled_at), getValue(rows)]), formatValue),
      createElement('div', {className: 'time-axis empty'},
          ...[intervals[0], intervals.at(-1)].map(rows => createElement('small', {}, formatTime(rows[0].sampled_at)))));
  return intervals.length === 0 ? [] : [
    createFigure('Queries per second', rows => sumColumn(rows, 'query_count') * 1000 / SAMPLE_INTERVAL_MS, rate => rate.toFixed(1)),
    createFigure('Query p95 on the slowest master', rows => findMaximum(rows, 'query_p95_ms'), formatMillis),
    createFigure('Busy cores', rows => findMaximum(rows, 'busy_cores'), cores => cores.toFixed(1)),
    createFigure('Largest stream backlog, in events', rows => findMaximum(rows, 'stream_backlog'), formatCompactCount),
    createFigure('Largest stream lag', rows => 1000 * findMaximum(rows, 'stream_lag_seconds'), formatMillis),
    createElement('p', {className: 'unknown'}, describeMissingSamples(samples, nodes)),
  ];
}
