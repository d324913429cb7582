// Keeps pages up to date, and sends forms without leaving them. It has no wording of its own, and the only
// markup that it ever inserts is what this device wrote.
"use strict";

const REFRESH_MS = 2000;
const PATIENCE_MS = 30000;
const KIOSK_CLEARS_MS = 60000;
const PAIRED_HIDES_MS = 15000;

const parse = (html) => new DOMParser().parseFromString(html, "text/html");
const ask = (address, options) =>
  fetch(address, { headers: { Accept: "text/html" }, signal: AbortSignal.timeout?.(PATIENCE_MS), ...options });

function showProblem(advice) {
  const problem = document.getElementById("problem");
  problem.textContent = advice;
  problem.hidden = !advice;
  if (advice) problem.focus();
}

const adviceIn = (page) => page.getElementById("problem")?.textContent || page.body.textContent;

// A button must not change under a finger that is on its way to it.
let touchedAt = -Infinity;
addEventListener("pointerdown", () => (touchedAt = performance.now()));

const isSearch = (form) => form.getAttribute("role") === "search";

let hasTyped = false;
addEventListener("input", ({ target: { form } }) => (hasTyped ||= form?.method === "post" && !isSearch(form)));

// Cards keep their places, so that a click cannot land on one that has not been read. One that has gone leaves its space.
function swapCards(region, fresh) {
  const cards = (parent) => new Map([...parent.querySelectorAll("[data-card]")].map((card) => [card.dataset.card, card]));
  const [shown, current] = [cards(region), cards(fresh)];
  for (const [, card] of [...shown].filter(([id]) => !current.has(id))) {
    Object.assign(card.style, { boxSizing: "border-box", height: `${card.getBoundingClientRect().height}px` });
    card.replaceChildren(region.dataset.gone);
  }
  [...shown.values()].at(-1).after(...[...current].filter(([id]) => !shown.has(id)).map(([, card]) => card));
}

function swap(region, fresh) {
  if (region.querySelector("[data-card]")) return swapCards(region, fresh);
  const controls = () => [...region.querySelectorAll("a, button")];
  // Many buttons share their words and their address, and differ only in what their forms would send.
  const sent = (form) => [...new FormData(form)].filter(([name]) => name !== "key");
  const label = ({ href, form, textContent }) => JSON.stringify([href ?? form?.action, form && sent(form), textContent]);
  const focused = controls().find((control) => control === document.activeElement);
  const sought = focused && label(focused);
  region.replaceChildren(...fresh.childNodes);
  if (focused) controls().find((control) => label(control) === sought)?.focus({ preventScroll: true });
}

// A list is replaced when its rows change, unless something has been typed in it.
function swapList(list, fresh) {
  const rows = (parent) => [...parent.querySelectorAll("[data-live]")].map(({ id }) => id).join();
  const isInUse = [...list.querySelectorAll("input:not([type=hidden])")].some((it) => it.value || it === document.activeElement);
  if (fresh && rows(fresh) !== rows(list) && !isInUse && !list.querySelector("[aria-busy]")) swap(list, fresh);
}

// A locked laptop does not answer a paired browser at all, and nobody can sign out a browser that is out of range.
let hiding;
function hideUnlessAnsweredSoon() {
  if (location.protocol === "https:") hiding ??= setTimeout(() => document.body.classList.add("away"), PAIRED_HIDES_MS);
}

async function refresh() {
  if (!document.getElementById("main")) return;
  const began = performance.now();
  try {
    const response = await ask(document.body.dataset.refresh);
    const page = parse(await response.text());
    // Once signed out, what the staff were reading must leave the screen. What they were typing is hidden until they are back.
    // The same holds if the device has been locked, or its reader now has a lesser role than the page was drawn for.
    const rank = page.body.classList.contains("public") ? 0 : response.headers.get("floodline-rank");
    const signedOut = rank !== null && Number(rank) < Number(document.body.dataset.rank);
    if (signedOut && !hasTyped) return location.replace("/");
    if (signedOut) document.querySelectorAll("[data-live]").forEach((region) => region.replaceChildren());
    if (rank !== null) {
      hiding = clearTimeout(hiding);
      document.body.classList.toggle("locked", signedOut);
      document.body.classList.remove("away");
    }
    // A device that has restarted no longer knows which search this address stood for.
    const search = document.querySelector("form[role=search]");
    if (page.getElementById("forgotten") && search.checkValidity() && search.elements.q.defaultValue) return search.submit();
    document.getElementById("stale").hidden = response.ok;
    const maySwap = response.ok && !signedOut && performance.now() - touchedAt > 800;
    for (const list of maySwap ? document.querySelectorAll("[data-live-list]") : []) swapList(list, page.getElementById(list.id));
    for (const region of maySwap ? document.querySelectorAll("[data-live]") : []) {
      const fresh = page.getElementById(region.id);
      if (fresh && fresh.textContent !== region.textContent) swap(region, fresh);
    }
    document.title = document.title.replace(/^(● )?/, document.querySelector("#alerts a, .watch.alert") ? "● " : "");
  } catch {
    document.getElementById("stale")?.removeAttribute("hidden");
    hideUnlessAnsweredSoon();
  }
  // A slow device is asked less often, and so is any device by a page that nobody is looking at.
  setTimeout(refresh, Math.max(REFRESH_MS * (document.hidden ? 5 : 1), 4 * Math.min(performance.now() - began, 5000)));
}

// A browser reads whatever its camera writes, and the device then needs to decode only a small JPEG.
const PHOTO_SIDE = 480;
let photoIsRead = Promise.resolve();

async function readPhoto(field) {
  const [chooser, sent] = field.querySelectorAll("input");
  field.querySelector("canvas")?.remove();
  sent.value = "";
  if (!chooser.files.length) return;
  try {
    const picture = await createImageBitmap(chooser.files[0]);
    const scale = Math.min(1, PHOTO_SIDE / Math.max(picture.width, picture.height));
    const [width, height] = [picture.width, picture.height].map((side) => Math.ceil(side * scale));
    const canvas = Object.assign(document.createElement("canvas"), { width, height, className: "photo" });
    Object.assign(canvas.getContext("2d"), { imageSmoothingQuality: "high" }).drawImage(picture, 0, 0, width, height);
    sent.value = canvas.toDataURL("image/jpeg", 0.9);
    field.append(canvas);
  } catch {
    chooser.value = "";
    showProblem(field.dataset.photo);
  }
}

for (const field of document.querySelectorAll("[data-photo]")) {
  field.hidden = false;
  field.addEventListener("change", () => (photoIsRead = readPhoto(field)));
}

async function send(form, button) {
  await photoIsRead;
  const body = new URLSearchParams(new FormData(form));
  if (button?.name) body.append(button.name, button.value);
  const response = await ask(form.getAttribute("action"), { method: "POST", body });
  if (response.redirected) return location.assign(response.url);
  const page = parse(await response.text());
  const question = page.getElementById("question");
  if (!question) return showProblem(adviceIn(page));
  // The style sheet hides the rest of the page meanwhile, so that "Cancel" finds the form as it was typed.
  document.querySelector("main").append(question);
  question.focus();
}

// The device may be down, so the screen is cleared first, and a cookie keeps the desk locked until staff sign in again.
const { lockCookie } = document.body.dataset;
const isLocked = () => document.cookie.split("; ").includes(`${lockCookie}=yes`);

async function lock() {
  document.cookie = `${lockCookie}=yes; Path=/; SameSite=Lax${location.protocol === "https:" ? "; Secure" : ""}`;
  const notice = Object.assign(document.createElement("p"), { className: "notice" });
  notice.textContent = document.body.dataset.locked;
  document.body.className = "public";
  document.body.replaceChildren(document.createElement("main"));
  document.querySelector("main").append(notice);
  for (;;) {
    // Staff may have signed in again in another tab, and must not be signed out.
    const response = await ask(isLocked() ? "/sign-out" : "/", { method: isLocked() ? "POST" : "GET" }).catch(() => null);
    if (response?.ok) return location.replace("/");
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

// Another tab was locked, and this one may not be able to learn that from the device.
function followLock() {
  if (!document.body.classList.contains("staff") || !isLocked()) return;
  if (hasTyped) document.body.classList.add("locked");
  else lock();
}
setInterval(followLock, REFRESH_MS / 4);
addEventListener("visibilitychange", followLock);

async function importFile(form, button) {
  const [file] = form.elements.file.files;
  // A browser refuses to send a file that has been saved again since it was chosen.
  if (!(await file.slice(0, 1).arrayBuffer().catch(() => false))) {
    form.elements.file.value = "";
    document.getElementById("outcome").replaceChildren();
    return showProblem(form.dataset.changed);
  }
  const bar = form.querySelector("progress");
  const outcome = document.getElementById("outcome");
  // The plan's choices belong to the form, so they are read before the plan is taken off the page.
  const query = new URLSearchParams([...new FormData(form)].filter(([name]) => name !== "file"));
  query.set("dry_run", button.value);
  if (button.dataset.shown) query.set("shown", button.dataset.shown);
  outcome.replaceChildren();
  Object.assign(bar, { hidden: false, max: file.size || 1, value: 0 });
  const poll = setInterval(async () => {
    const progress = await (await fetch("/exchange/progress")).json();
    const done = progress.added + progress.changed + progress.already_here + progress.expired + progress.erased + progress.bad;
    if (progress.running) Object.assign(bar, progress.rows ? { max: progress.rows, value: done } : { value: progress.bytes_read });
  }, 500);
  try {
    const address = `/exchange/${form.elements.subject.value}?${query}`;
    const response = await ask(address, { method: "POST", body: file, signal: null });
    const page = parse(await response.text());
    if (response.ok) outcome.replaceChildren(...page.body.childNodes);
    else showProblem(adviceIn(page));
  } finally {
    clearInterval(poll);
    bar.hidden = true;
  }
}

// A plan is for one file and one set of choices. It goes when the file changes, and is made again when a choice does.
addEventListener("change", ({ target }) => {
  if (target.form?.id !== "import") return;
  const outcome = document.getElementById("outcome");
  if (!outcome.contains(target)) return outcome.replaceChildren();
  if (["sheet", "headings"].includes(target.name)) outcome.querySelectorAll("select").forEach((other) => (other.disabled = other !== target));
  target.form.requestSubmit(target.form.querySelector("button[value=true]"));
});

addEventListener("submit", async (event) => {
  const form = event.target;
  // A search writes nothing, and the kiosk's results can be fetched only once.
  if ((form.method !== "post" && form.id !== "import") || isSearch(form)) return;
  event.preventDefault();
  if (form.classList.contains("sign-out")) return lock();
  const question = event.submitter?.dataset.confirm;
  if (form.hasAttribute("aria-busy") || (question && !confirm(question))) return;
  form.setAttribute("aria-busy", "true");
  showProblem("");
  try {
    await (form.id === "import" ? importFile : send)(form, event.submitter);
  } catch {
    showProblem(document.body.dataset.offline);
  }
  form.removeAttribute("aria-busy");
});

addEventListener("click", (event) => {
  if (event.target.closest("[data-print]")) print();
  const asked = event.target.closest("[data-cancel]")?.closest("#question");
  if (asked) {
    event.preventDefault();
    asked.remove();
  }
});

// A page that the Back button brings out of memory has used keys, and may be for staff who have left.
addEventListener("pageshow", (event) => event.persisted && location.reload());

if (document.body.dataset.refresh) setTimeout(refresh, REFRESH_MS / 2);

// A kiosk forgets whom the last visitor was looking for.
if (document.querySelector("[data-clears]")) {
  let timer;
  const restart = () => {
    clearTimeout(timer);
    timer = setTimeout(() => location.replace("/"), KIOSK_CLEARS_MS);
  };
  for (const sign of ["pointerdown", "keydown", "scroll"]) addEventListener(sign, restart);
  restart();
}
