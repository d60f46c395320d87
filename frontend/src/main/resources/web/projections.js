// Renders the projections, each as the sum of its parts. Only superusers can read them.
import {createBar, createElement, createTable} from './dom.js';
import {formatBytes, formatCompactCount, formatCount, sumColumn} from './format.js';

const getProjectionKey = part => JSON.stringify([part.table_name, part.key_names, part.column_names]);

function createBucketBar(parts) {
  const [total, held, replicated] = ['bucket_count', 'held_bucket_count', 'replicated_bucket_count'].map(column => sumColumn(parts, column));
  const bar = createBar([[replicated / total, 'interactive'], [(held - replicated) / total, 'other']], `${formatCount(held)} of ${formatCount(total)}`);
  bar.title = `two replicas: ${replicated}\none replica: ${held - replicated}\nnone: ${total - held}`;
  return bar;
}

/** Returns no element while there is no projection. The largest one comes first. */
export function renderProjections(allParts) {
  if (allParts.length === 0) return [];
  const projections = [...Map.groupBy(allParts, getProjectionKey).values()]
      .toSorted((left, right) => sumColumn(right, 'size_bytes') - sumColumn(left, 'size_bytes'));
  return [
    createElement('h2', {}, 'Projections ', createElement('small', {}, 'Grey in a bar is buckets with one replica.')),
    createTable(projections, parts => getProjectionKey(parts[0]), [
      ['Table', parts => parts[0].table_name],
      ['Key', parts => parts[0].key_names],
      ['Columns', parts => parts[0].column_names],
      ['Parts', parts => parts.length, 'number'],
      ['Rows', parts => formatCompactCount(sumColumn(parts, 'row_count')), 'number'],
      ['Stored buckets', createBucketBar],
      ['Size', parts => formatBytes(sumColumn(parts, 'size_bytes')), 'number'],
      ['Uses', parts => formatCount(Math.max(...parts.map(part => part.use_count))), 'number'],
      ['Saved shuffles', parts => formatBytes(sumColumn(parts, 'saved_bytes')), 'number'],
    ], ''),
  ];
}
