// Polls the admin listener and renders the result. Rates and quantiles are
// computed here from the difference between two consecutive answers.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 10_000;
// A healthy cluster answers within HEALTHY_ANSWER_MS, and one with a paused node within DEGRADED_ANSWER_MS.
const HEALTHY_ANSWER_MS = 1000;
const DEGRADED_ANSWER_MS = 5000;
const MAX_SECTION_BAR_COUNT = 1024;
const FAILURE_TEXTS = {
  401: "The credential is unknown or revoked.",
  403: "The credential lacks the monitor role.",
  404: "There is no such show.",
  503: "The cluster cannot answer yet.",
};
const PLOT_WINDOW_MS = 60_000;
// Upper bound of the first bucket of metrics.Histogram; each further one doubles.
const FIRST_BUCKET_MS = 0.016;

// The lowest ID in the list of shows.
const showCursor = Number(new URLSearchParams(location.search).get("cursor")) >>> 0;
const samples = [];
let previousCluster = null;
let lastStatusTime = null;
let renderedShow = null;
// Until the URL or the user selects a show, the first one of the list replaces the default.
let isShowSelected = new URLSearchParams(location.search).has("show");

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
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) }).catch(() => null);
  const body = response?.ok ? await response.json().catch(() => null) : null;
  if (body === null) throw new Error(FAILURE_TEXTS[response?.status] ?? "This node does not answer.");
  return body;
}

// Is replaceChildren, but keeps the existing nodes, and with them the text selection.
function updateChildren(parent, ...children) {
  for (const [index, child] of children.entries()) {
    const [existing, node] = [parent.childNodes[index], child instanceof Node ? child : new Text(child)];
    if (existing === undefined) {
      parent.append(node);
    } else if (existing.nodeName !== node.nodeName) {
      existing.replaceWith(node);
    } else if (node instanceof Text) {
      if (existing.data !== node.data) existing.data = node.data;
    } else {
      // The content security policy refuses a style attribute.
      for (const { name, value } of node.attributes) if (name !== "style") existing.setAttribute(name, value);
      if (node.style.length > 0) existing.style.cssText = node.style.cssText;
      updateChildren(existing, ...node.childNodes);
    }
  }
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const updateElement = (id, ...children) => updateChildren(getElement(id), ...children);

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
  const latencyCounts = [];
  const previousReports = getReports(previous);
  for (const [index, { node, status }] of getReports(cluster).entries()) {
    const before = previousReports[index]?.status;
    if (!status || status.start_time !== before?.start_time) continue;
    status.gateway.latency.counts.forEach((count, bucket) => {
      latencyCounts[bucket] = (latencyCounts[bucket] ?? 0) + count - before.gateway.latency.counts[bucket];
    });
    // The nodes answer at different times.
    const elapsedSeconds = status.uptime_seconds - before.uptime_seconds;
    // Replies exclude the probes of this page and the replay of the log.
    sample.rate += (computeSum(status.gateway.reply_counts) - computeSum(before.gateway.reply_counts)) / elapsedSeconds;
    if (node === cluster.primary) {
      const requestCount = status.replica.request_count - before.replica.request_count;
      const prepareCount = status.replica.prepare_count - before.replica.prepare_count;
      sample.packing = prepareCount > 0 ? requestCount / prepareCount : null;
    }
  }
  // Without requests, the latency and the packing would be those of the probes.
  if (sample.rate === 0) return { time, rate: 0, latency: null, packing: null };
  return { ...sample, latency: computeQuantileMs(latencyCounts, 0.99) };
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
  updateChildren(getElement(name).querySelector("b"), formatNumber(latest[name]));
  getElement(name).querySelector("svg").replaceChildren(
    ...gridShapes,
    createShape("text", { x: left, y: 107 }, `${PLOT_WINDOW_MS / 1000} s ago`),
    createShape("text", { x: right, y: 107, "text-anchor": "end" }, "now"),
    createShape("path", { d: path }),
  );
}

function createNodeRow({ node, role, admin_address, disk_state, lag, status }, primary) {
  const lacksMajority = role === "primary" && node !== primary;
  const replica = status?.replica;
  const cells = [
    node, lacksMajority ? "no majority" : role, admin_address, disk_state ?? "–",
    ...[replica?.view, replica?.applied_op, replica && lag, replica?.checkpoint_op].map(formatNumber),
    status?.disk ? `${formatNumber(status.disk.used_bytes / 2 ** 20)} MiB` : "–",
    formatNumber(status?.gateway.connection_count),
  ];
  return createElement("tr", lacksMajority ? "minority" : role, ...cells.map((text) => createElement("td", "", text)));
}

function renderHealth(health, problems, isStale) {
  updateElement("health", health);
  getElement("health").className = `badge ${health}`;
  document.body.classList.toggle("stale", isStale);
  getElement("problems").hidden = problems.length === 0;
  updateElement("problems", ...problems.map((text) => createElement("li", "", text)));
}

function renderMissingStatus(health, reason) {
  renderHealth(health, [`${reason} The data below is old.`], true);
  updateElement("summary", lastStatusTime ? `last status at ${lastStatusTime.toLocaleTimeString()}` : "");
}

function addSample(cluster) {
  const time = Date.parse(cluster.time);
  const isAfterGap = previousCluster === null || time - Date.parse(previousCluster.time) > FETCH_TIMEOUT_MS;
  const gap = { time, rate: null, latency: null, packing: null };
  samples.push(isAfterGap ? gap : computeSample(cluster, previousCluster));
  previousCluster = cluster;
  while (time - samples[0].time > PLOT_WINDOW_MS) samples.shift();
  ["rate", "latency", "packing"].forEach(renderPlot);
}

async function refreshCluster() {
  const timer = setTimeout(
    () => renderMissingStatus("waiting", "This node or one of its peers is not answering."),
    previousCluster?.health === "healthy" ? HEALTHY_ANSWER_MS : DEGRADED_ANSWER_MS,
  );
  const cluster = await fetchJSON("v1/cluster").finally(() => clearTimeout(timer));
  lastStatusTime = new Date();
  renderHealth(cluster.health, [...cluster.problems, ...(cluster.notices ?? [])], false);
  getElement("show-card").hidden = (cluster.application ?? "ticketing") !== "ticketing";
  updateElement("cluster-id", `cluster ${cluster.cluster_id}`);
  const hasReplica = cluster.replicas.some(({ status }) => status);
  updateElement("summary", !hasReplica ? "no replica answers" : [
    cluster.primary ? `primary ${cluster.primary}` : "no primary",
    `view ${cluster.view}`,
    `commit op ${formatNumber(cluster.commit_op)}`,
    `${formatNumber(cluster.session_count)} sessions`,
  ].join(" · "));
  updateElement("nodes", ...getReports(cluster).map((report) => createNodeRow(report, cluster.primary)));
  updateElement("tables", ...cluster.tables.map(createTableBar), ...cluster.consumers.map(createConsumerBar));
  addSample(cluster);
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

function createSectionBar({ section_id, section, capacity, sold, held, blocked, free }) {
  const name = section ?? `Section ${section_id}`;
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

const setStale = (isStale, ...ids) => ids.forEach((id) => getElement(id).classList.toggle("stale", isStale));

// Calls renderDelay if the answer takes longer than HEALTHY_ANSWER_MS.
function fetchWithDelayHandler(path, renderDelay) {
  const timer = setTimeout(renderDelay, HEALTHY_ANSWER_MS);
  return fetchJSON(path).finally(() => clearTimeout(timer));
}

function createShowLink(show, cursor, text) {
  const link = createElement("a", "", text);
  link.href = `?${new URLSearchParams({ show, cursor })}`;
  return link;
}

async function refreshShowList() {
  if (getElement("show-card").hidden) return;
  const page = await fetchWithDelayHandler(`v1/shows?cursor=${showCursor}`, () => setStale(true, "shows"));
  if (!isShowSelected && page.shows.length > 0) getElement("show").value = page.shows[0].show;
  isShowSelected ||= page.shows.length > 0;
  const links = page.shows.map(({ show, sale_state }) => createShowLink(show, showCursor, `Show ${show} (${sale_state})`));
  if (showCursor > 0) links.unshift(createShowLink(getElement("show").value, 0, "First shows"));
  if (page.next_cursor) links.push(createShowLink(page.next_cursor, page.next_cursor, "Next shows"));
  updateElement("shows", ...(links.length > 0 ? links : ["There are no shows."]));
  setStale(false, "shows");
}

function renderMissingCounts(reason) {
  if (getElement("show").value !== renderedShow || reason === FAILURE_TEXTS[404]) updateElement("sections");
  updateElement("show-summary", getElement("sections").hasChildNodes() ? `${reason} The counts below are old.` : reason);
  setStale(true, "sections");
  setStale(false, "show-summary");
}

async function refreshShow() {
  if (getElement("show-card").hidden) return;
  if (!getElement("show").checkValidity()) throw new Error("Enter a show ID from 0 to 4,294,967,295.");
  const path = `v1/shows/${Number(getElement("show").value)}/sections`;
  const show = await fetchWithDelayHandler(path, () => setStale(true, "sections", "show-summary"));
  if (show.show !== Number(getElement("show").value)) return;
  setStale(false, "sections", "show-summary");
  renderedShow = String(show.show);
  const formatTotal = (field) => formatNumber(show.sections.reduce((sum, section) => sum + section[field], 0));
  const note = show.sections.length > MAX_SECTION_BAR_COUNT ? ` · first ${MAX_SECTION_BAR_COUNT} sections drawn` : "";
  const totals = `${formatTotal("sold")} sold and ${formatTotal("held")} held of ${formatTotal("capacity")}`;
  updateElement("show-summary", `sale ${show.sale_state} · ${totals}${note}`);
  updateElement("sections", ...show.sections.slice(0, MAX_SECTION_BAR_COUNT).map(createSectionBar));
}

async function pollForever(refresh, renderError) {
  for (;;) {
    if (!document.hidden) await refresh().catch(renderError);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("show").value = new URLSearchParams(location.search).get("show") ?? 1;
getElement("show").addEventListener("input", ({ target }) => {
  isShowSelected = true;
  history.replaceState(null, "", `?show=${Number(target.value)}&cursor=${showCursor}`);
  renderMissingCounts("Waiting for the cluster.");
});
pollForever(refreshCluster, (error) => {
  previousCluster = null;
  renderMissingStatus("disconnected", error.message);
});
pollForever(refreshShowList, () => setStale(true, "shows"));
pollForever(refreshShow, (error) => renderMissingCounts(error.message));
// A hidden page does not poll.
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  renderMissingStatus("waiting", "The page was hidden.");
  renderMissingCounts("The page was hidden.");
  setStale(true, "shows");
});
