// Draws the scene that the lab serves, and sends back what the controls ask for.

const POLL_MS = 100;
const RETRY_MS = 2000;
const ROAD_Y = 165;
const SKY_Y = 44;
const BASE_Y = 104;
const CAMP_Y = 215;

const $ = (selector) => document.querySelector(selector);

function make(tag, attributes = {}, ...children) {
  const isSvg = tag.startsWith("svg:");
  const node = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4)) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

function control(order) {
  return fetch("/control", { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(order) });
}

function span(seconds) {
  const minutes = Math.floor(seconds / 60);
  return `${Math.floor(minutes / 60)} h ${String(minutes % 60).padStart(2, "0")}`;
}

const campX = (scene, index) => (1200 * (index + 0.5)) / scene.camps.length;
const nodes = { devices: new Map(), camps: [], vehicles: new Map(), stops: new Map() };

function drawDevice(device, x, y, caption, captionY) {
  const link = make("svg:a", { href: device.desk, target: "_blank", rel: "noopener" },
    make("svg:g", { transform: `translate(${x} ${y})` },
      make("svg:title"),
      make("svg:rect", { x: -22, y: -24, width: 44, height: 62, fill: "transparent" }),
      make("svg:use", { href: `#${device.role}` }),
      make("svg:text", { y: captionY }, caption)));
  nodes.devices.set(device.name, link);
  return link;
}

function drawCamp(scene, name, index) {
  const members = scene.devices.filter((device) => device.camp === name);
  const phones = members.filter((device) => device.role === "handheld");
  const laptop = members.find((device) => device.role === "shelter");
  const camp = make("svg:g", { class: "camp", transform: `translate(${campX(scene, index)} ${CAMP_Y})` },
    make("svg:path", { class: "lane", d: `M0 0V${ROAD_Y - CAMP_Y}` }),
    make("svg:circle", { class: "radio", cy: ROAD_Y - CAMP_Y, r: 10 }),
    make("svg:rect", { class: "ground", x: -104, width: 208, height: 196, rx: 16 }),
    make("svg:text", { class: "name", y: 30 }, name),
    make("svg:text", { class: "note", y: laptop ? 112 : 78 }, laptop ? "" : "no laptop"),
    ...(laptop ? [drawDevice(laptop, 0, 68, "", 0)] : []),
    ...phones.map((phone, at) => drawDevice(phone, (at - (phones.length - 1) / 2) * 46, 146, String(at + 1), 36)));
  nodes.camps.push({ camp, laptop: laptop?.name });
  return camp;
}

function drawVehicle(scene, vehicle) {
  const device = scene.devices.find((device) => device.name === vehicle.name);
  const node = make("svg:g", { class: "vehicle" }, drawDevice(device, 0, 0, vehicle.name, -23));
  const dronesAbove = [...nodes.vehicles.values()].filter((other) => other.role === "drone").length;
  const y = device.role === "drone" ? SKY_Y + 50 * dronesAbove : ROAD_Y - 16;
  nodes.vehicles.set(vehicle.name, { node, role: device.role, y, to: vehicle.to });
  $("#vehicles").append(node);
  const button = make("button");
  button.onclick = () => control({ do: "stop", vehicle: vehicle.name, stopped: button.dataset.stopped !== "true" });
  nodes.stops.set(vehicle.name, button);
  $("#stops").append(button);
}

// Names each district below its camps, and draws the border between neighbours.
function drawDistricts(scene) {
  return [...new Set(scene.districts)].flatMap((name) => {
    const [first, last] = [scene.districts.indexOf(name), scene.districts.lastIndexOf(name)];
    const label = make("svg:text", { class: "name", x: campX(scene, (first + last) / 2), y: 472 }, `${name} district`);
    return first ? [label, make("svg:path", { class: "border", d: `M${campX(scene, first - 0.5)} 0V500` })] : [label];
  });
}

// It stands above the valley, midway between the camps that have a link to it.
function drawHeadquarters(scene, device) {
  const ends = scene.linked.map((camp) => campX(scene, scene.camps.indexOf(camp)));
  const x = ends.reduce((sum, end) => sum + end) / ends.length;
  const links = ends.map((end) => make("svg:path", { class: "uplink", d: `M${x} ${BASE_Y}L${end} ${CAMP_Y}` }));
  return [...links, drawDevice(device, x, BASE_Y, device.name, -25)];
}

function draw(scene) {
  $("#camps").append(...scene.devices.filter((it) => it.is_headquarters).flatMap((it) => drawHeadquarters(scene, it)));
  $("#camps").append(...drawDistricts(scene));
  $("#camps").append(...scene.camps.map((name, index) => drawCamp(scene, name, index)));
  // A phone shows a part of the map, and the first sighting starts in the middle.
  const scroller = $(".scroller");
  scroller.scrollLeft = (scroller.scrollWidth - scroller.clientWidth) / 2;
}

function showMap(scene) {
  const held = { nothing: "none of it", summary: "its summary", whole: "the whole record" };
  // The spare drone is drawn only once it has been launched.
  scene.vehicles.filter((vehicle) => !nodes.vehicles.has(vehicle.name)).forEach((vehicle) => drawVehicle(scene, vehicle));
  for (const device of scene.devices.filter((device) => nodes.devices.has(device.name))) {
    const link = nodes.devices.get(device.name);
    const writer = device.name === scene.followed?.writer ? "writer" : "";
    link.setAttribute("class", `device ${device.destroyed ? "destroyed" : device.holds} ${writer}`);
    setText(link.querySelector("title"), `${device.name} ${device.destroyed ? "is destroyed" : `has ${held[device.holds]}`}`);
    if (device.destroyed) link.removeAttribute("href");
  }
  for (const { camp, laptop } of nodes.camps.filter((camp) => camp.laptop)) {
    const found = scene.followed?.found_at.includes(laptop) ?? false;
    camp.classList.toggle("found", found);
    setText(camp.querySelector(".note"), found ? "✓ found by name here" : "no match here yet");
  }
  for (const vehicle of scene.vehicles) {
    const shown = nodes.vehicles.get(vehicle.name);
    const [from, to] = [campX(scene, vehicle.from), campX(scene, vehicle.to)];
    shown.node.style.transform = `translate(${from + (to - from) * vehicle.progress}px, ${shown.y}px)`;
    shown.node.querySelector("use").setAttribute("transform", to < from ? "scale(-1 1)" : "");
    setText(shown.node.querySelector("text"), vehicle.stopped ? `${vehicle.name}, stopped` : vehicle.name);
    if (shown.to !== vehicle.to) {
      const ripple = [{ r: "10px", opacity: 1 }, { r: "110px", opacity: 0 }];
      nodes.camps[vehicle.from].camp.querySelector(".radio").animate(ripple, 900);
      shown.to = vehicle.to;
    }
    const button = nodes.stops.get(vehicle.name);
    button.dataset.stopped = vehicle.stopped;
    setText(button, `${vehicle.stopped ? "Start" : "Stop"} ${vehicle.name}`);
  }
}

function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

// Rebuilds a list only when it has changed, and never while a person is choosing from it.
function fill(node, items, build) {
  const key = JSON.stringify(items);
  if (node.dataset.key === key || (node.tagName === "SELECT" && node === document.activeElement)) return;
  const chosen = node.value;
  node.dataset.key = key;
  node.replaceChildren(...items.map(build));
  if ([...node.children].some((option) => option.value === chosen)) node.value = chosen;
}

function showJourney({ followed, story, devices }) {
  if (!followed) return;
  setText($("#followed"), followed.name);
  const shelters = devices.filter((device) => device.role === "shelter" && !device.is_headquarters).length;
  // Only the writer's device is told a write's stage.
  const unheard = devices.some((device) => device.name === followed.writer && device.destroyed);
  const stages = [["saved", true], ["custodied", followed.stage !== "saved"], ["lasting", followed.stage === "lasting"]];
  const milestones = [
    ...stages.filter(([, reached]) => reached || !unheard),
    [`found at ${followed.found_at.length} of ${shelters} shelters`, followed.found_at.length === shelters],
    ["opened at the farthest", followed.opened],
  ];
  fill($("#milestones"), milestones, ([text, reached]) => make("li", { class: reached ? "reached" : "" }, text));
  // Only new lines are added, so that a screen reader reads each once.
  const list = $("#story");
  const keys = story.map((line) => `${line.at} ${line.text}`);
  story.slice(keys.lastIndexOf(list.firstChild?.dataset.key) + 1).forEach((line) => {
    const item = make("li", { "data-key": `${line.at} ${line.text}` }, make("time", {}, span(line.at)), make("span", {}, line.text));
    list.prepend(item);
  });
}

function showControls(scene) {
  setText($("#clock"), span(scene.now));
  for (const button of $("#speeds").elements) button.setAttribute("aria-pressed", Number(button.dataset.speed) === scene.speed);
  const phones = scene.devices.filter((device) => device.role === "handheld" && !device.destroyed).map((phone) => phone.name);
  const option = (name) => make("option", { value: name }, name);
  const writerFirst = phones.toSorted((a, b) => (b === scene.followed?.writer) - (a === scene.followed?.writer));
  fill($("#log select"), phones, option);
  const bases = scene.devices.filter((device) => device.is_headquarters && !device.destroyed).map((base) => base.name);
  fill($("#destroy select"), [...writerFirst, ...bases], option);
  fill($("#follow select"), scene.sightings, (it) => make("option", { value: it.record }, `${it.name}, from ${it.writer}`));
}

function showFerry({ now, ferrying }) {
  const { launch } = ferrying;
  $("#launch button").hidden = launch !== null;
  const dots = [];
  ["before", "after"].forEach((period, column) => {
    const [forecast, measured] = [launch?.[period].p95_h, ferrying[period].p95];
    setText($("#forecast").cells[column + 1], forecast ? span(forecast * 3600) : "–");
    setText($("#measured").cells[column + 1], measured ? span(measured) : "–");
    dots.push(...ferrying[period].waits.map(([logged, wait]) => ({ period, logged, wait })));
  });
  const first = Math.min(launch?.at ?? now, ...dots.map((dot) => dot.logged));
  const hours = Math.ceil(Math.max(1, ...dots.map((dot) => dot.wait)) / 3600);
  const x = (time) => Math.round(50 + (480 * (time - first)) / Math.max(now - first, 1));
  const shapes = [
    ["svg:path", { d: "M44 20V190H560" }],
    ["svg:text", { x: 22, y: 25 }, `${hours} h`],
    ["svg:text", { x: 22, y: 194 }, "0"],
    ...dots.map((dot) => ["svg:circle", { class: dot.period, cx: x(dot.logged), cy: 190 - (170 * dot.wait) / 3600 / hours, r: 3 }]),
    ...(launch ? [["svg:path", { d: `M${x(launch.at)} 20V190` }], ["svg:text", { x: x(launch.at), y: 14 }, "launch"]] : []),
  ];
  fill($("#waits"), shapes, (shape) => make(...shape));
}

for (const form of document.forms) {
  form.onsubmit = (event) => {
    event.preventDefault();
    control({ do: form.id, ...Object.fromEntries(new FormData(form)) });
  };
}
for (const button of $("#speeds").elements) {
  button.onclick = () => control({ do: "speed", speed: Number(button.dataset.speed) });
}

async function poll() {
  const scene = await fetch("/scene").then((response) => response.json()).catch(() => null);
  // After a silence it may be another valley, whose desks are at other addresses.
  if (scene && !$("#gone").hidden) return location.reload();
  $("#gone").hidden = scene !== null;
  if (scene?.camps.length) {
    if (!nodes.camps.length) draw(scene);
    showMap(scene);
    showJourney(scene);
    showControls(scene);
    showFerry(scene);
  }
  setTimeout(poll, scene ? POLL_MS : RETRY_MS);
}
poll();
