// Builds and updates elements. Server data enters the page only as text nodes and attribute values.
import {formatTime} from './format.js';

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

function createRow(key, className, cells) {
  const row = createElement('tr', {className}, ...cells);
  row.dataset.key = key;
  return row;
}

/**
 * A column is [title, render(row), className]. getKey(row) identifies a row across updates.
 * renderDetails(row) may return a node to show below the row.
 */
export function createTable(rows, getKey, columns, emptyText, renderDetails = () => null) {
  if (rows.length === 0) return createElement('p', {className: 'empty'}, emptyText);
  const table = createElement('table', {},
      createElement('tr', {}, ...columns.map(([title, , className = '']) => createElement('th', {className}, title))));
  for (const row of rows) {
    table.append(createRow(`row:${getKey(row)}`, '',
        columns.map(([, render, className = '']) => createElement('td', {className}, render(row) ?? ''))));
    const details = renderDetails(row);
    if (details) table.append(createRow(`details:${getKey(row)}`, 'details', [createElement('td', {colSpan: columns.length}, details)]));
  }
  return table;
}

/** A segment is [fraction of the bar, className]. */
export function createBar(segments, label) {
  const bar = createElement('span', {className: 'bar'});
  for (const [fraction, className = ''] of segments) {
    bar.appendChild(createElement('span', {className})).style.width = `${100 * Math.min(1, fraction || 0)}%`;
  }
  return createElement('span', {}, bar, label);
}

/** A point is [epoch milliseconds, value], oldest first. */
export function createChart(points, formatValue) {
  if (points.length === 0) return '';
  const createSvgElement = tagName => document.createElementNS('http://www.w3.org/2000/svg', tagName);
  const maximum = Math.max(...points.map(([, value]) => value));
  const [[startMillis], [endMillis, lastValue]] = [points[0], points.at(-1)];
  const chart = createSvgElement('svg');
  chart.setAttribute('viewBox', '0 -0.05 1 1.1');
  chart.setAttribute('preserveAspectRatio', 'none');
  chart.appendChild(createSvgElement('polyline')).setAttribute('points',
      points.map(([millis, value]) => `${(millis - startMillis) / (endMillis - startMillis || 1)},${1 - value / (maximum || 1)}`).join(' '));
  return createElement('span', {title: `maximum ${formatValue(maximum)} since ${formatTime(startMillis)}`}, chart, formatValue(lastValue));
}

export const createState = state => createElement('span', {className: `state ${state}`}, state);

const getNodeKey = (node, index) => node.dataset?.key ?? `${index}:${node.nodeName}`;
const hasFocusOrSelection = node => node.contains(document.activeElement) || node.contains(getSelection().anchorNode);

/** Makes the children of parent equal to newChildren. It reuses nodes, which keeps focus, selection and scroll offsets. */
export function updateChildren(parent, newChildren) {
  const unusedNodes = new Map([...parent.childNodes].map((node, index) => [getNodeKey(node, index), node]));
  const children = new Set(newChildren.map((newNode, index) => {
    const key = getNodeKey(newNode, index);
    const node = unusedNodes.get(key);
    unusedNodes.delete(key);
    if (node) updateNode(node, newNode);
    return node ?? newNode;
  }));
  [...parent.childNodes].filter(node => !children.has(node)).forEach(node => node.remove());
  let nextNode = parent.firstChild;
  for (const node of children) {
    // A moved node loses focus and selection, so the nodes before it are detached instead.
    while (node !== nextNode && hasFocusOrSelection(node)) {
      nextNode = nextNode.nextSibling;
      nextNode.previousSibling.remove();
    }
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

function updateNode(node, newNode) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== newNode.data) node.data = newNode.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...newNode.getAttributeNames()])) {
    const value = newNode.getAttribute(name);
    if (value === node.getAttribute(name)) continue;
    // The content security policy forbids setAttribute for style.
    if (name === 'style') node.style.cssText = newNode.style.cssText;
    else if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  node.onclick = newNode.onclick;
  updateChildren(node, [...newNode.childNodes]);
}
