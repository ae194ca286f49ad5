"use strict";
// Draws the two charts of the report. Text enters the page only through textContent.

const { blocks, faults, nodes, stages, timelines } = JSON.parse(document.getElementById("data").textContent);
const WIDTH = 1100, LEFT = 96, RIGHT = WIDTH - 24, ROW_HEIGHT = 13, SLOT_MS = 300;
const STAGE_COLORS = ["#9aa5b1", "#52606d", "#a6cee3", "#1f78b4", "#b07aa1", "#8cd17d", "#f28e2b",
  "#2e8540", "#e6c84f", "#76b7b2", "#e15759", "#9c755f", "#6a3d9a", "#1c2530"];
const RETRY_WAIT_COLOR = "#fbdcdc", RETRY_WAIT_LABEL = "waiting for a retry";
const latencyChart = document.getElementById("latency");
const timelineChart = document.getElementById("timeline");
const heightInput = document.getElementById("height");

function addElement(parent, name, attributes, text) {
  const element = document.createElementNS(parent.namespaceURI, name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  if (text !== undefined) element.textContent = text;
  return parent.appendChild(element);
}

function findMinimum(items, getValue) {
  return items.reduce((best, item) => (getValue(item) < getValue(best) ? item : best));
}

function createScale(minimum, maximum, start, end) {
  const scale = (value) => start + ((value - minimum) / (maximum - minimum)) * (end - start);
  const magnitude = 10 ** Math.floor(Math.log10((maximum - minimum) / 8));
  const step = magnitude * [1, 2, 5, 10].find((factor) => (maximum - minimum) / (magnitude * factor) <= 8);
  scale.ticks = [];
  for (let index = Math.ceil(minimum / step); index * step <= maximum; index++) {
    scale.ticks.push(Number((index * step).toPrecision(6)));
  }
  return scale;
}

function drawTimeAxis(chart, scale, bottom, unit) {
  chart.setAttribute("viewBox", `0 0 ${WIDTH} ${bottom + 20}`);
  for (const tick of scale.ticks) {
    addElement(chart, "line", { x1: scale(tick), x2: scale(tick), y1: 0, y2: bottom, class: "grid" });
    addElement(chart, "text", { x: scale(tick), y: bottom + 14, "text-anchor": "middle" }, `${tick} ${unit}`);
  }
}

function drawRowLabel(chart, y, text) {
  addElement(chart, "text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, text);
}

// Returns a function that gives the position of a block.
function drawLatency(slowest) {
  const bottom = 190, last = blocks.at(-1);
  const scaleX = createScale(0, (last.scheduled_ms + last.latency_ms) / 1000, LEFT, RIGHT);
  const scaleY = createScale(0, slowest.latency_ms * 1.1, bottom, 6);
  drawTimeAxis(latencyChart, scaleX, bottom, "s");
  for (const tick of scaleY.ticks) {
    addElement(latencyChart, "line", { x1: LEFT, x2: RIGHT, y1: scaleY(tick), y2: scaleY(tick), class: "grid" });
    drawRowLabel(latencyChart, scaleY(tick), `${tick} ms`);
  }
  addElement(latencyChart, "line", { x1: LEFT, x2: RIGHT, y1: scaleY(SLOT_MS), y2: scaleY(SLOT_MS), class: "marker" });
  for (const fault of faults) {
    const x = scaleX(fault.started_ms / 1000);
    const width = Math.max(2, scaleX(fault.duration_ms / 1000) - LEFT);
    const range = addElement(latencyChart, "rect", { x, width, y: 0, height: bottom, class: "fault" });
    addElement(range, "title", {}, fault.description);
  }
  const getPosition = (block) => ({ cx: scaleX(block.scheduled_ms / 1000), cy: scaleY(block.latency_ms) });
  for (const block of blocks) {
    addElement(latencyChart, "circle", { ...getPosition(block), r: 2, class: block.latency_ms > SLOT_MS ? "late" : "block" });
  }
  return getPosition;
}

function listEvents(block) {
  return timelines[block.height].toSorted((left, right) => left[2] - right[2]);
}

// Each attempt records the stage "dispatched" once, so every such event after the first is a retry.
function listRetryOffsetsUs(block) {
  const attempts = listEvents(block).filter(([, stageIndex]) => stages[stageIndex] === "dispatched");
  return attempts.slice(1).map(([, , offsetUs]) => offsetUs);
}

function drawBar(nodeIndex, start, end, fill, text) {
  const bar = addElement(timelineChart, "rect",
    { x: start, width: end - start, y: nodeIndex * ROW_HEIGHT + 2, height: ROW_HEIGHT - 3, fill });
  addElement(bar, "title", {}, `${nodes[nodeIndex]}: ${text}`);
}

function drawTimeline(block) {
  const events = listEvents(block), retryOffsetsUs = listRetryOffsetsUs(block);
  const bottom = nodes.length * ROW_HEIGHT + 2;
  const startMs = Math.min(0, (events[0]?.[2] ?? 0) / 1000);
  const scale = createScale(startMs, block.latency_ms * 1.05, LEFT, RIGHT);
  timelineChart.replaceChildren();
  drawTimeAxis(timelineChart, scale, bottom, "ms");
  nodes.forEach((node, index) => drawRowLabel(timelineChart, (index + 0.5) * ROW_HEIGHT, node));
  const previousEnds = new Map(), retryXs = retryOffsetsUs.map((offsetUs) => scale(offsetUs / 1000));
  for (const [nodeIndex, stageIndex, offsetUs] of events) {
    const end = scale(offsetUs / 1000);
    let start = previousEnds.get(nodeIndex) ?? end;
    previousEnds.set(nodeIndex, end);
    const retryX = retryXs.findLast((x) => start < x && x <= end);
    if (retryX !== undefined) {
      drawBar(nodeIndex, start, retryX, RETRY_WAIT_COLOR, RETRY_WAIT_LABEL);
      start = retryX;
    }
    drawBar(nodeIndex, Math.min(start, end - 2), end, STAGE_COLORS[stageIndex], `${stages[stageIndex]} at ${offsetUs / 1000} ms`);
  }
  retryXs.forEach((x, index) => {
    const line = addElement(timelineChart, "line", { x1: x, x2: x, y1: 0, y2: bottom, class: "retry" });
    addElement(line, "title", {}, `retry ${index + 1} at ${retryOffsetsUs[index] / 1000} ms`);
  });
  const resultX = scale(block.latency_ms);
  addElement(timelineChart, "line", { x1: resultX, x2: resultX, y1: 0, y2: bottom, class: "marker" });
}

function describeBlock(block) {
  const overlapping = faults.filter((fault) => fault.started_ms <= block.scheduled_ms + block.latency_ms
    && block.scheduled_ms <= fault.started_ms + fault.duration_ms);
  const parts = [`${block.latency_ms.toFixed(1)} ms`, ...overlapping.map((fault) => fault.description)];
  if (block.send_count > 1) parts.push(`sent ${block.send_count} times`);
  const retryCount = listRetryOffsetsUs(block).length;
  if (retryCount > 0) parts.push(`${retryCount + 1} attempts`);
  return parts.join("; ");
}

const tracedBlocks = blocks.filter((block) => block.height in timelines);
const slowest = findMinimum(blocks, (block) => -block.latency_ms);
const getPosition = drawLatency(slowest);
const selectionMarker = addElement(latencyChart, "circle", { r: 6, class: "selected" });

function selectBlock(block) {
  heightInput.value = block.height;
  document.getElementById("selection").textContent = describeBlock(block);
  for (const [key, value] of Object.entries(getPosition(block))) selectionMarker.setAttribute(key, value);
  drawTimeline(block);
}

function addLegendEntry(color, text) {
  addElement(document.getElementById("legend"), "span", { style: `border-color: ${color}` }, text);
}

for (const [index, name] of Object.entries(stages)) addLegendEntry(STAGE_COLORS[index], name);
if (tracedBlocks.some((block) => listRetryOffsetsUs(block).length > 0)) {
  addLegendEntry(RETRY_WAIT_COLOR, `${RETRY_WAIT_LABEL} (red line)`);
}
latencyChart.addEventListener("click", (event) => {
  const point = new DOMPoint(event.clientX, event.clientY).matrixTransform(latencyChart.getScreenCTM().inverse());
  const measureDistance = ({ cx, cy }) => Math.hypot(cx - point.x, cy - point.y);
  selectBlock(findMinimum(tracedBlocks, (block) => measureDistance(getPosition(block))));
});
heightInput.addEventListener("change", () => {
  selectBlock(findMinimum(tracedBlocks, (block) => Math.abs(block.height - heightInput.valueAsNumber)));
});
selectBlock(slowest);
