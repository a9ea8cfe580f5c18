import uPlot from "./uPlot.esm.js";

const POLL_MILLIS = 2000;
const element = (id) => document.getElementById(id);

const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  sessionStorage.setItem("token", given);
  history.replaceState(null, "", location.pathname);
}

async function get(path, parameters = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
  });
  const body = await response.json();
  element("sign-in").hidden = ![401, 403].includes(response.status);
  if (!response.ok) throw new Error(body.detail);
  return body;
}

const axis = { stroke: "#888", grid: { stroke: "#8882" } };
const chart = new uPlot(
  {
    width: 0,
    height: 320,
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    axes: [axis, { ...axis, size: 80 }],
    series: [
      { label: "UTC" },
      { label: "count", stroke: "#2f7bd9", width: 2 },
      { label: "high", stroke: "#2f7bd966" },
      { label: "low", stroke: "#2f7bd966" },
      { label: "estimate before caps", stroke: "#d9822f", width: 2 },
    ],
    bands: [{ series: [2, 3], fill: "#2f7bd933" }],
  },
  [[], [], [], [], []],
  element("chart"),
);
new ResizeObserver(([box]) => chart.setSize({ width: box.contentRect.width, height: 320 })).observe(element("chart"));

let shownMinute;
let chosenKey;
const nameOf = (key) => Object.values(key).join(" · ");

async function draw(key) {
  chosenKey = key;
  const { rows } = await get("series", { ...key, _day: shownMinute.slice(0, 10) });
  const column = (name) => rows.map((row) => row[name] ?? null);
  element("chosen").textContent = nameOf(key);
  chart.setData([rows.map((row) => Date.parse(row.minute) / 1000), ...["count", "high", "low", "estimate"].map(column)]);
}

function tableRow(key, row) {
  const line = document.createElement("tr");
  const button = line.insertCell().appendChild(document.createElement("button"));
  button.textContent = nameOf(key);
  button.onclick = () => draw(key).catch(report);
  line.insertCell().textContent = `${row.count.toLocaleString()} ± ${(row.high - row.count).toLocaleString()}`;
  return line;
}

async function refresh() {
  const { minute } = await get("releases/latest");
  if (minute === shownMinute) return;
  const [privacy, top] = await Promise.all([get("privacy", { day: minute.slice(0, 10) }), get("top", { _minute: minute })]);
  const keys = top.rows.map((row) => Object.fromEntries(privacy.key.map((field) => [field, row[`key_${field}`] ?? row[field]])));
  shownMinute = minute;
  element("top").replaceChildren(...keys.map((key, i) => tableRow(key, top.rows[i])));
  element("counts").hidden = keys.length === 0;
  element("state").textContent =
    `Release ${minute}, ε = ${privacy.epsilon} for each listener and day.` +
    (keys.length === 0 ? " No key is large enough to be listed yet." : "");
  if (keys.length > 0) await draw(chosenKey ?? keys[0]);
}

function report(error) {
  element("state").textContent = error.message;
}

element("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", element("token").value.trim());
};

for (;;) {
  await refresh().catch((error) => {
    shownMinute = undefined;
    report(error);
  });
  await new Promise((wake) => setTimeout(wake, POLL_MILLIS));
}
