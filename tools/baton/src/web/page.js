// Draws snapshot.json once a second. Names of files and clients are anybody's to choose, so they
// only ever enter the page as text nodes.
"use strict";

const COLOURS = ["#4c78e8", "#f0943a", "#2fb3a0", "#c467d4", "#e2607a", "#8ab43f", "#5bb4e5", "#b08b62"];
const TRACES = [
  ["p50_ms", "median", "var(--good)"],
  ["p99_ms", "p99", "var(--accent)"],
  ["append_p99_ms", "store append p99", "var(--warn)"],
];
const FLOWS = [
  ["read_bytes_per_s", "read", "var(--accent)"],
  ["written_bytes_per_s", "written", "var(--warn)"],
];
const MARGIN = { left: 66, right: 8, top: 12, bottom: 20 };
const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const round = (number) => String(Number(number.toPrecision(2)));
const count = (number) => Math.round(number).toLocaleString("en");
const brief = (number) => (number >= 1000 ? `${number / 1000}k` : String(number));
const timeOfDay = (ms) => new Date(ms).toLocaleTimeString("en-GB");
const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

function duration(ms) {
  if (ms === null || ms === undefined) return "–";
  if (ms < 1) return `${round(ms * 1000)} µs`;
  return ms < 1000 ? `${round(ms)} ms` : `${round(ms / 1000)} s`;
}

function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${(size / 1024 ** power).toFixed(power > 2 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}
const speed = (rate) => `${bytes(rate)}/s`;

const swatch = (colour, label) =>
  html("span", {}, html("i", { class: "swatch", style: `background:${colour}` }), label);
const bar = (label, share, colour) =>
  html("span", {}, label, html("span", { class: "bar" },
    html("i", { style: `width:${Math.min(100, 100 * share)}%;background:${colour}` })));
function fullness(used, most, show) {
  if (most === null) return "none";
  const colour = used >= most ? "bad" : used >= 0.9 * most ? "warn" : "good";
  const share = most > 0 ? used / most : 1;
  return bar(`${Math.floor(100 * share)}% of ${show(most)}`, share, `var(--${colour})`);
}
const path = (text) => html("bdi", { dir: "ltr", title: text }, text);

// A column is [heading, class, cell of a row].
function table(id, rows, whenEmpty, columns) {
  if (rows.length === 0) return byId(id).replaceChildren(html("tr", {}, html("td", { class: "faint" }, whenEmpty)));
  byId(id).replaceChildren(
    html("tr", {}, ...columns.map(([heading, kind]) => html("th", { class: kind }, heading))),
    ...rows.map((row) => html("tr", {}, ...columns.map(([, kind, cell]) => html("td", { class: kind }, cell(row))))),
  );
}

// Draws the axes and the moves, and whatever `plot` makes of x(point) and y(share of the height).
function chart(id, history, ticks, plot) {
  const { clientWidth: width, clientHeight: height } = byId(id);
  const end = history.at(-1).at_ms;
  const span = Math.max(60_000, end - history[0].at_ms);
  const x = ({ at_ms }) => width - MARGIN.right - ((end - at_ms) / span) * (width - MARGIN.left - MARGIN.right);
  const y = (share) => height - MARGIN.bottom - share * (height - MARGIN.top - MARGIN.bottom);
  const parts = ticks.flatMap((label, index) => {
    const level = y(index / (ticks.length - 1));
    return [
      svg("line", { class: "grid", x1: MARGIN.left, x2: width - MARGIN.right, y1: level, y2: level }),
      svg("text", { x: MARGIN.left - 8, y: level + 4, "text-anchor": "end" }, label),
    ];
  });
  ["start", "middle", "end"].forEach((anchor, index) => {
    const at_ms = end - span + (index * span) / 2;
    parts.push(svg("text", { x: x({ at_ms }), y: height - 4, "text-anchor": anchor }, timeOfDay(at_ms)));
  });
  for (const point of history.filter((point) => point.moves > 0)) {
    parts.push(svg("path", { class: "move", d: `M${x(point) - 4},1h8l-4,7z` }, svg("title", {}, plural(point.moves, "move"))));
  }
  byId(id).replaceChildren(svg("svg", { width, height, role: "img", "aria-label": id }, ...parts, ...plot(x, y)));
}

function drawLoad({ history, servers }, colourOf) {
  const peak = Math.max(4, ...history.map((point) => sum(Object.values(point.requests_per_s))));
  const decade = 10 ** Math.floor(Math.log10(peak / 4));
  const step = decade * [1, 2, 3, 5, 10].find((factor) => 4 * factor * decade >= peak);
  chart("load", history, [0, 1, 2, 3, 4].map((tick) => brief(tick * step)), (x, y) => {
    let floor = history.map(() => 0);
    const edge = (levels) => levels.map((level, index) => `${x(history[index])},${y(level / (4 * step))}`);
    return servers.map(({ name }) => {
      const roof = floor.map((level, index) => level + (history[index].requests_per_s[name] ?? 0));
      const points = [...edge(roof), ...edge(floor).reverse()].join(" ");
      floor = roof;
      return svg("polygon", { points, fill: colourOf(name), opacity: 0.85 }, svg("title", {}, name));
    });
  });
}

function drawLatency({ history }) {
  const powers = history.flatMap((point) => TRACES.map(([key]) => point[key])).filter(Boolean).map(Math.log10);
  const [low, high] = [Math.floor(Math.min(-1, ...powers)), Math.ceil(Math.max(1, ...powers))];
  const ticks = Array.from({ length: high - low + 1 }, (_, tick) => duration(10 ** (low + tick)));
  chart("latency", history, ticks, (x, y) => TRACES.map(([key, , colour]) => {
    const strokes = history.map((point, index) => {
      if (!point[key]) return "";
      const place = `${x(point)},${y((Math.log10(point[key]) - low) / (high - low))}`;
      return history[index - 1]?.[key] ? `L${place}` : `M${place}h0`;
    });
    return svg("path", { class: "trace", d: strokes.join(""), style: `stroke:${colour}` });
  }));
}

function drawBandwidth({ history }) {
  const peak = Math.max(4096, ...history.flatMap((point) => FLOWS.map(([key]) => point[key])));
  // Each tick is a whole number of its unit.
  const unit = 1024 ** Math.floor(Math.log2(peak) / 10);
  const step = unit * [0.25, 1, 2, 5, 10, 25, 50, 100, 256].find((factor) => 4 * factor * unit >= peak);
  chart("bandwidth", history, [0, 1, 2, 3, 4].map((tick) => speed(tick * step)), (x, y) => FLOWS.map(([key, , colour]) => {
    const points = history.map((point) => `${x(point)},${y(point[key] / (4 * step))}`).join(" ");
    return svg("polyline", { class: "trace", points, style: `stroke:${colour}` });
  }));
}

function drawCapacity({ space }) {
  const stores = Object.entries(space).map(([name, { used_bytes: used, capacity_bytes: most }]) => ({ name, used, most }));
  const ifLimited = (cell) => ({ used, most }) => (used === null || most === null ? "not told" : cell(used, most));
  table("capacity", stores, "No server has heard from the store yet.", [
    ["Store", "", ({ name }) => name],
    ["Used", "number", ({ used }) => (used === null ? "not told" : bytes(used))],
    ["Free", "number", ifLimited((used, most) => bytes(Math.max(0, most - used)))],
    ["Full", "number", ifLimited((used, most) => fullness(used, most, bytes))],
  ]);
}

function drawGateways({ gateways }) {
  const ifUp = (cell) => (gateway) => (gateway.up ? cell(gateway) : "–");
  byId("gateways-card").hidden = gateways.length === 0;
  table("gateways", gateways, "None.", [
    ["Name", "", (gateway) => gateway.name],
    ["State", "", ({ up }) => html("span", { class: up ? "good" : "bad" }, up ? "up" : "down")],
    ["Address", "faint", (gateway) => gateway.address],
    ["Read", "number", ifUp((gateway) => speed(gateway.read_bytes_per_s))],
    ["Written", "number", ifUp((gateway) => speed(gateway.written_bytes_per_s))],
    ["From cache", "number", ({ from_cache }) => (from_cache === null ? "–" : `${count(100 * from_cache)}%`)],
    ["Calls throttled", "number", ifUp((gateway) => count(gateway.throttled))],
    ["Links", "number", ifUp((gateway) => count(gateway.links))],
    ["Cache", "number", ifUp((gateway) => bytes(gateway.cache_bytes))],
    ["Memory", "number", ifUp((gateway) => bytes(gateway.memory_bytes))],
  ]);
}

function drawKeepers({ keepers }) {
  const sync = (ms) => (ms === null ? "–" : `${ms.toFixed(2)} ms`);
  byId("keepers-card").hidden = keepers.length === 0;
  table("keepers", keepers, "None.", [
    ["Name", "", (keeper) => keeper.name],
    ["State", "", ({ up, state }) => html("span", { class: state === "up" ? "good" : up ? "warn" : "bad" }, state)],
    ["Address", "faint", (keeper) => keeper.address],
    ["Machine", "faint", (keeper) => keeper.machine],
    ["Shards", "number", (keeper) => count(keeper.shards)],
    ["Sync p50", "number", (keeper) => sync(keeper.sync_p50_ms)],
    ["Sync p99", "number", (keeper) => sync(keeper.sync_p99_ms)],
    ["Undrained", "number", ({ undrained_bytes }) => (undrained_bytes === null ? "–" : bytes(undrained_bytes))],
  ]);
}

function drawTables({ servers, hot, moves }, colourOf) {
  const named = (name) => swatch(colourOf(name), name);
  const ifUp = (cell) => (server) => (server.state === "down" ? "–" : cell(server));
  const state = ({ state, fosters }) => html("span", { class: { up: "good", down: "bad" }[state] ?? "warn" },
    state, fosters.length > 0 ? `, standing in for ${fosters.join(", ")}` : "");
  table("servers", servers, "No servers.", [
    ["Name", "", (server) => named(server.name)],
    ["State", "", state],
    ["Address", "faint", (server) => server.address],
    ["Requests/s", "number", ifUp((server) => count(server.requests_per_s))],
    ["Busy", "number", ifUp((server) => bar(`${count(100 * server.busy)}%`, server.busy, colourOf(server.name)))],
    ["p99", "number", (server) => duration(server.p99_ms)],
    ["Waiting", "number", ifUp((server) => count(server.waiting))],
    ["Subtrees", "number", ifUp((server) => count(server.subtrees))],
    ["Clients", "number", ifUp((server) => count(server.clients))],
    ["Capabilities", "number", ifUp((server) => count(server.capabilities))],
    ["Memory", "number", ifUp((server) => bytes(server.memory_bytes))],
  ]);
  table("hot", hot, "Nothing is being asked of the servers.", [
    ["Directory", "path", (row) => path(row.path)],
    ["Owner", "", (row) => swatch(colourOf(row.server), row.server + (row.pinned ? " (pinned)" : ""))],
    ["Requests/s", "number", (row) =>
      bar(count(row.requests_per_s), row.requests_per_s / hot[0].requests_per_s, colourOf(row.server))],
  ]);
  table("moves", moves, "No directory has moved yet. Try: baton move PATH --to SERVER", [
    ["Time", "faint", (move) => timeOfDay(move.at_ms)],
    ["Directory", "path", (move) => path(move.path)],
    ["From", "", (move) => named(move.from)],
    ["To", "", (move) => named(move.to)],
    ["Why", "faint", (move) => move.reason],
    ["Pause", "number", (move) => duration(move.pause_ms)],
  ]);
}

function drawClients({ busiest_clients: busiest, busiest_users: users, slow_clients }) {
  const who = [
    ["Client", "name", (client) => html("span", { title: client.name }, client.name)],
    ["Session", "faint", (client) => html("code", {}, client.session)],
  ];
  table("busiest", busiest, "No client is asking anything of the servers.", [
    ...who,
    ["Linked to", "", (client) => plural(client.servers.length, "server")],
    ["Requests/s", "number", ({ requests_per_s: rate }) =>
      bar(rate < 10 ? round(rate) : count(rate), rate / busiest[0].requests_per_s, "var(--accent)")],
  ]);
  table("users", users, "No user is asking anything of the servers.", [
    ["User", "name", (user) => user.name],
    ["Mostly from", "faint", (user) => user.busiest_client],
    ["Through", "", (user) => plural(user.clients, "client")],
    ["Requests/s", "number", ({ requests_per_s: rate }) =>
      bar(rate < 10 ? round(rate) : count(rate), rate / users[0].requests_per_s, "var(--accent)")],
  ]);
  table("slow", slow_clients, "No client has kept a writer waiting.", [
    ...who,
    ["Read lease", "", (client) => (client.lease_left_ms > 0 ? `${duration(client.lease_left_ms)} left` : "lapsed")],
    ["Requests", "number", (client) => count(client.requests)],
    ["Times waited for", "number", (client) => count(client.slow_revocations)],
  ]);
}

function drawVolumes({ volumes }) {
  const newest = ({ newest, is_failing }) => {
    const taken = newest ? new Date(newest.taken / 1e6).toLocaleString("en-GB") : "none";
    return is_failing ? html("strong", { style: "color: var(--bad)" }, `${taken}; the schedule is failing`) : taken;
  };
  byId("volumes-card").hidden = volumes.length === 0;
  table("volumes", volumes, "None.", [
    ["Volume", "", (volume) => html("code", {}, `/${volume.name}`)],
    ["Used", "number", (volume) => bytes(volume.bytes)],
    ["Quota", "number", (volume) => fullness(volume.bytes, volume.quota.bytes, bytes)],
    ["Files", "number", (volume) => count(volume.files)],
    ["Quota of files", "number", (volume) => fullness(volume.files, volume.quota.files, count)],
    ["Snapshots", "number", (volume) => count(volume.snapshots?.count ?? 0)],
    ["Schedule", "", (volume) => volume.keep ?? "–"],
    ["Newest snapshot", "", (volume) => newest(volume.snapshots ?? {})],
  ]);
}

const kindOf = (problem) => problem.kind.replaceAll("_", " ");
const withCommands = (text) => text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));
const tone = (problem) => (problem.severity === "error" ? "bad" : "warn");

function drawProblems({ problems }) {
  byId("problems-card").hidden = problems.length === 0;
  table("problems", problems, "None.", [
    ["Problem", "", (problem) => html("span", { class: tone(problem) }, kindOf(problem))],
    ["Since", "faint", (problem) => new Date(problem.since / 1e6).toLocaleString("en-GB")],
    ["Seen by", "", ({ servers }) =>
      html("span", { title: servers.join(", ") }, servers[0], servers.length > 1 ? ` and ${servers.length - 1} more` : "")],
    ["What was seen, and what to do", "prose", ({ subject, detail, advice }) =>
      html("div", {}, `${subject}: ${detail}`, html("p", { class: "faint" }, ...withCommands(advice)))],
  ]);
}

function say(kind, verdict) {
  fill(byId("verdict"), { class: kind }, []).textContent = `● ${verdict}`;
}

function draw(snapshot) {
  const { servers, gateways, history, trouble, problems } = snapshot;
  const unwell = servers.filter(({ state }) => state !== "up" && state !== "drained");
  unwell.push(...gateways.filter(({ up }) => !up).map(({ name }) => ({ name, state: "down" })));
  const ills = [...unwell.map(({ name, state }) => `${name}: ${state}`), ...new Set(problems.map(kindOf))];
  if (trouble) say("bad", trouble);
  else if (ills.length > 0) say(problems.map(tone).includes("bad") ? "bad" : "warn", ills.join(" · "));
  else if (servers.length > 0) say("good", "All servers are serving");
  drawProblems(snapshot);
  if (history.length === 0) return;

  byId("clock").textContent = timeOfDay(snapshot.at_ms);
  const figures = {
    "Servers up": `${servers.filter(({ state }) => state !== "down").length} of ${servers.length}`,
    "Clients": count(snapshot.clients),
    "Requests a second": count(sum(servers.map((server) => server.requests_per_s))),
    "p99 at the servers": duration(history.at(-1).p99_ms),
    "Read": speed(history.at(-1).read_bytes_per_s),
    "Written": speed(history.at(-1).written_bytes_per_s),
    "Moves": count(snapshot.moves_completed),
    "Balancer": snapshot.balancer ? "on" : "off",
  };
  byId("figures").replaceChildren(...Object.entries(figures).map(([name, value]) =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value))));
  const colourOf = (name) => COLOURS[servers.findIndex((server) => server.name === name) % COLOURS.length] ?? "gray";
  drawLoad(snapshot, colourOf);
  drawLatency(snapshot);
  drawBandwidth(snapshot);
  drawCapacity(snapshot);
  drawTables(snapshot, colourOf);
  drawGateways(snapshot);
  drawKeepers(snapshot);
  drawClients(snapshot);
  drawVolumes(snapshot);
}

async function refresh() {
  const snapshot = await fetch("snapshot.json").then((reply) => reply.json()).catch(() => null);
  setTimeout(refresh, 1000);
  document.querySelector("main").classList.toggle("stale", !snapshot || snapshot.trouble !== null);
  if (snapshot) draw(snapshot);
  else say("bad", "baton web does not answer; these figures are old");
}

byId("latency-legend").append(...TRACES.map(([, label, colour]) => swatch(colour, label)), "▾ a move");
byId("bandwidth-legend").append(...FLOWS.map(([, label, colour]) => swatch(colour, label)),
  "without mounts that open the store themselves");
refresh();
