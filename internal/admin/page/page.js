// Polls the admin listener and renders the result. Rates and quantiles are
// computed here from the difference between two consecutive answers.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 10_000;
const PLOT_WINDOW_MS = 60_000;
// Upper bound of the first bucket of metrics.Histogram; each further one doubles.
const FIRST_BUCKET_MS = 0.016;

const samples = [];
let previousCluster = null;

const getElement = (id) => document.getElementById(id);

function formatNumber(value) {
  if (value === undefined || value === null) return "–";
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 2 : value < 100 ? 1 : 0 });
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

async function fetchJSON(path) {
  // The URL of the page can contain a password, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const computeSum = (counts) => counts.reduce((sum, count) => sum + count, 0);
const getReports = (cluster) => [...cluster.replicas, ...cluster.gateways];

// Interpolates linearly inside the bucket, as Prometheus does.
function computeQuantileMs(counts, quantile) {
  let rank = quantile * computeSum(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const upperBound = FIRST_BUCKET_MS * 2 ** index;
      const lowerBound = index === 0 ? 0 : upperBound / 2;
      return lowerBound + (upperBound - lowerBound) * (rank / count);
    }
    rank -= count;
  }
  return null;
}

function computeSample(cluster, previous) {
  const time = Date.parse(cluster.time);
  const sample = { time, rate: 0, packing: null };
  const elapsedSeconds = (time - Date.parse(previous.time)) / 1000;
  const latencyCounts = [];
  const previousReports = getReports(previous);
  for (const [index, { node, status }] of getReports(cluster).entries()) {
    const before = previousReports[index]?.status;
    if (!status || status.start_time !== before?.start_time) continue;
    status.gateway.latency.counts.forEach((count, bucket) => {
      latencyCounts[bucket] = (latencyCounts[bucket] ?? 0) + count - before.gateway.latency.counts[bucket];
    });
    // Replies exclude the probes of this page and the replay of the log.
    sample.rate += (computeSum(status.gateway.reply_counts) - computeSum(before.gateway.reply_counts)) / elapsedSeconds;
    if (node === cluster.primary) {
      const requestCount = status.replica.request_count - before.replica.request_count;
      const prepareCount = status.replica.prepare_count - before.replica.prepare_count;
      sample.packing = prepareCount > 0 ? requestCount / prepareCount : null;
    }
  }
  sample.latency = computeQuantileMs(latencyCounts, 0.99);
  return sample;
}

function renderPlot(name) {
  const [left, right, top, bottom] = [58, 398, 8, 92];
  const latest = samples.at(-1);
  const peak = Math.max(1, ...samples.map((sample) => sample[name] ?? 0));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const limit = magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= peak);
  const getY = (value) => bottom - ((bottom - top) * value) / limit;

  let path = "";
  samples.forEach((sample, index) => {
    if (sample[name] === null) return;
    const point = `${right - ((right - left) * (latest.time - sample.time)) / PLOT_WINDOW_MS} ${getY(sample[name])}`;
    const startsSegment = index === 0 || samples[index - 1][name] === null;
    path += startsSegment ? `M${point}L${point}` : `L${point}`;
  });
  const gridShapes = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  getElement(name).querySelector("b").textContent = formatNumber(latest[name]);
  getElement(name).querySelector("svg").replaceChildren(
    ...gridShapes,
    createShape("text", { x: left, y: 107 }, `${PLOT_WINDOW_MS / 1000} s ago`),
    createShape("text", { x: right, y: 107, "text-anchor": "end" }, "now"),
    createShape("path", { d: path }),
  );
}

function createNodeRow({ node, role, admin_address, disk_state, lag, status }) {
  const replica = status?.replica;
  const cells = [
    node, role, admin_address, disk_state ?? "–",
    ...[replica?.view, replica?.applied_op, replica && lag, replica?.checkpoint_op].map(formatNumber),
    status?.disk ? `${formatNumber(status.disk.used_bytes / 2 ** 20)} MiB` : "–",
    formatNumber(status?.gateway.connection_count),
  ];
  return createElement("tr", role, ...cells.map((text) => createElement("td", "", text)));
}

function renderHealth(health, problems) {
  getElement("health").textContent = health;
  getElement("health").className = `badge ${health}`;
  document.body.classList.toggle("stale", health === "disconnected");
  getElement("problems").hidden = problems.length === 0;
  getElement("problems").replaceChildren(...problems.map((text) => createElement("li", "", text)));
}

async function refreshCluster() {
  const cluster = await fetchJSON("v1/cluster");
  renderHealth(cluster.health, cluster.problems);
  getElement("cluster-id").textContent = `cluster ${cluster.cluster_id}`;
  getElement("summary").textContent = [
    cluster.primary ? `primary ${cluster.primary}` : "no primary",
    `view ${cluster.view}`,
    `commit op ${formatNumber(cluster.commit_op)}`,
    `${formatNumber(cluster.session_count)} sessions`,
  ].join(" · ");
  getElement("nodes").replaceChildren(...getReports(cluster).map(createNodeRow));
  getElement("tables").replaceChildren(...cluster.tables.map(createTableBar), ...cluster.consumers.map(createConsumerBar));
  if (previousCluster) {
    samples.push(computeSample(cluster, previousCluster));
    while (samples.at(-1).time - samples[0].time > PLOT_WINDOW_MS) samples.shift();
    ["rate", "latency", "packing"].forEach(renderPlot);
  }
  previousCluster = cluster;
}

// counts maps the class of each segment to its size.
function createBar(name, percent, counts, caption) {
  const segments = Object.entries(counts).map(([className, count]) => {
    const segment = createElement("div", className);
    segment.style.flexGrow = count;
    return segment;
  });
  const label = createElement("div", "section-label", createElement("span", "", name), createElement("span", "muted", `${Math.floor(percent)}%`));
  return createElement("div", "section", label, createElement("div", "bar", ...segments), createElement("div", "muted", caption));
}

function createSectionBar({ name, capacity, sold, held, blocked, free }) {
  const counts = { sold, held, blocked, free };
  const captions = Object.entries(counts).filter(([, count]) => count > 0).map(([state, count]) => `${formatNumber(count)} ${state}`);
  return createBar(name, (100 * (capacity - free)) / Math.max(capacity, 1), counts, captions.join(", "));
}

function createTableBar({ name, used, limit }) {
  const counts = { sold: used, free: Math.max(limit - used, 0) };
  return createBar(name, limit > 0 ? (100 * used) / limit : 0, counts, `${formatNumber(used)} of ${formatNumber(limit)}`);
}

function createConsumerBar({ name, lag_seconds, retention_used_percent: percent }) {
  return createBar(`consumer ${name}`, percent, { held: percent, free: 100 - percent }, `${formatNumber(lag_seconds)} s behind`);
}

async function refreshShow() {
  const show = await fetchJSON(`v1/shows/${Number(getElement("show").value)}/sections`);
  const formatTotal = (field) => formatNumber(show.sections.reduce((sum, section) => sum + section[field], 0));
  getElement("show-summary").textContent =
    `sale ${show.sale_state} · ${formatTotal("sold")} sold and ${formatTotal("held")} held of ${formatTotal("capacity")}` +
    (show.sections.length < show.section_count ? ` in the first ${show.sections.length} of ${show.section_count} sections` : "");
  getElement("sections").replaceChildren(...show.sections.map(createSectionBar));
}

async function pollForever(refresh, renderError) {
  for (;;) {
    if (!document.hidden) await refresh().catch(renderError);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("show").value = new URLSearchParams(location.search).get("show") ?? 1;
getElement("show").addEventListener("input", ({ target }) => history.replaceState(null, "", `?show=${Number(target.value)}`));
pollForever(refreshCluster, (error) => renderHealth("disconnected", [`This node gives no status, so the data below is old: ${error.message}`]));
pollForever(refreshShow, (error) => {
  getElement("show-summary").textContent = error.message;
  getElement("sections").replaceChildren();
});
