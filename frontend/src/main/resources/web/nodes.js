// Renders the usage of each workload class, and the masters and workers. Usage is null except for superusers.
import {createBar, createElement, createState, createTable} from './dom.js';
import {formatBytes, sumColumn} from './format.js';

const WORKLOAD_CLASSES = ['stream', 'interactive', 'batch'];
const DISK_COLUMNS = {stream: 'checkpoint_disk_bytes', interactive: 'query_disk_bytes', batch: 'batch_disk_bytes'};
const STATE_ORDER = ['lost', 'draining', 'running', 'drained'];

export const getNodeState = node => node.state === 'lost' && node.is_draining ? 'drained' : node.state;
export const listLiveWorkers = nodes => nodes.filter(node => node.role === 'worker' && node.state !== 'lost');

/** Adds CLASS_cores to each node: its mean usage since previousNodes, or NaN without an earlier sample. */
export function addCoreUsage(nodes, previousNodes, intervalMillis) {
  const previousByName = new Map(previousNodes.map(node => [node.name, node]));
  for (const node of nodes) {
    const previous = previousByName.get(node.name);
    for (const name of WORKLOAD_CLASSES) {
      node[`${name}_cores`] = previous?.incarnation === node.incarnation && node[`${name}_cpu_ms`] !== null
          ? (node[`${name}_cpu_ms`] - previous[`${name}_cpu_ms`]) / intervalMillis : NaN;
    }
  }
}

export function createNodeLink(node) {
  if (!node.http_port) return node.name;
  return createElement('a', {href: `${location.protocol}//${node.address.replace(/\d+$/, node.http_port)}/`}, node.name);
}

/** A part is [className, bytes]. The remainder of usedBytes, such as the cache or replicas, has no class. */
function createUsageBar(usedBytes, limitBytes, parts) {
  if (limitBytes === 0 || usedBytes === null) return '';
  const allParts = [...parts, ['other', Math.max(0, usedBytes - parts.reduce((sum, [, bytes]) => sum + bytes, 0))]];
  const bar = createBar(allParts.map(([name, bytes]) => [bytes / limitBytes, name]), `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`);
  bar.title = allParts.map(([name, bytes]) => `${name}: ${formatBytes(bytes)}`).join('\n');
  return bar;
}

function createCpuBar(node) {
  const usedCores = Math.min(node.core_count, WORKLOAD_CLASSES.reduce((sum, name) => sum + node[`${name}_cores`], 0));
  if (Number.isNaN(usedCores)) return '';
  const bar = createBar(WORKLOAD_CLASSES.map(name => [node[`${name}_cores`] / node.core_count, name]), `${usedCores.toFixed(1)} of ${node.core_count}`);
  bar.title = WORKLOAD_CLASSES.map(name => `${name}: ${node[`${name}_cores`].toFixed(1)} cores`).join('\n');
  return bar;
}

export function renderUsage(nodes) {
  const workers = listLiveWorkers(nodes);
  const createTotal = (name, usedColumn, limitColumn, formatValue) => {
    const [used, limit] = [sumColumn(workers, usedColumn), sumColumn(workers, limitColumn)];
    return Number.isNaN(used) || workers[0][usedColumn] === null ? '' : createBar([[used / limit, name]], `${formatValue(used)} of ${formatValue(limit)}`);
  };
  return createTable(workers.length === 0 ? [] : WORKLOAD_CLASSES, name => name, [
    ['Workload class', name => createElement('span', {className: `legend ${name}`}, name)],
    ['Cores in use', name => createTotal(name, `${name}_cores`, 'core_count', cores => Number(cores.toFixed(1)))],
    ['Memory', name => createTotal(name, `${name}_memory_bytes`, 'memory_limit_bytes', formatBytes)],
    ['Disk', name => createTotal(name, DISK_COLUMNS[name], 'disk_limit_bytes', formatBytes)],
  ], 'No workers.');
}

/** Lost and draining nodes come first. A lost node has no usage figures, because they are stale. */
export function renderNodes(nodes) {
  const getRank = node => STATE_ORDER.indexOf(getNodeState(node));
  const renderIfLive = render => node => node.state === 'lost' ? '' : render(node);
  const renderIfLiveWorker = render => renderIfLive(node => node.role === 'worker' ? render(node) : '');
  const sortedNodes = nodes.toSorted((left, right) => getRank(left) - getRank(right) || left.role.localeCompare(right.role)
      || left.name.localeCompare(right.name, 'en', {numeric: true}));
  return createTable(sortedNodes, node => `${node.role}/${node.name}`, [
    ['Name', node => createElement('span', {}, createNodeLink(node), node.is_leader ? ' (leader)' : '')],
    ['State', node => createState(getNodeState(node))],
    ['Address', node => node.address],
    ['Cores in use', renderIfLiveWorker(createCpuBar)],
    ['Memory', renderIfLive(node => createUsageBar(node.memory_used_bytes, node.memory_limit_bytes,
        WORKLOAD_CLASSES.map(name => [name, node[`${name}_memory_bytes`]])))],
    ['Disk', renderIfLiveWorker(node => createUsageBar(node.disk_used_bytes, node.disk_limit_bytes,
        WORKLOAD_CLASSES.map(name => [name, node[DISK_COLUMNS[name]]])))],
    ['Cache', renderIfLiveWorker(node => node.cache_bytes === null ? '' : formatBytes(node.cache_bytes)), 'number'],
    ['Tasks', renderIfLiveWorker(node => node.task_count), 'number'],
  ], 'No nodes.');
}
