// The visitors' page: changes its language, keeps drafts in IndexedDB, and sends them when the shelter answers.
// It uses nothing that needs HTTPS, and puts what a visitor typed into the page only as text.
"use strict";

const RETRY_MS = 3000;
// Slow enough that a phone with many drafts stays within the shelter's rate limit.
const RETRY_WHEN_BUSY_MS = 15000;
const ANSWER_WITHIN_MS = 10000;
const ASK_AFTER_EVERY_MS = 15000;
// For this long after a shelter has answered, a draft is sent without first asking who is there.
const IN_RANGE_FOR_MS = 60000;
// A note that something was handed in has no name in it. It is shown until a day after staff have dealt with it.
const RECEIPT_SHOWN_MS = 86400000;
const MAX_ASKED_AFTER = 200;

const byId = (id) => document.getElementById(id);
const all = (selector) => [...document.querySelectorAll(selector)];

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// ---- Languages

const languages = JSON.parse(byId("languages").textContent);
let language;
const say = (message) => language.messages[message];

// Uses the first of these language tags that the page has.
function speak(tags) {
  language = tags.map((tag) => languages.find(({ code }) => code === String(tag).split("-")[0])).find(Boolean);
  Object.assign(document.documentElement, { lang: language.code, dir: language.direction });
  for (const words of all("[data-say]")) words.textContent = say(words.dataset.say);
  for (const link of all("nav a")) link.setAttribute("aria-current", link.lang === language.code);
  for (const input of all("[name=language]")) input.value = language.code;
}

// ---- Storage. A draft has one `key` for life, and is in one `state`:
//
//   writing  It is being typed or changed, and is not sent until the visitor says so.
//   ready    The visitor has pressed Send. It keeps its `values` until staff have dealt with it.
//   deleted  It has no values. A shelter may have them though its receipt was lost, and must be told.
//   done     Staff have dealt with it, and it has no values.
//
// Each of the visitor's moves between these raises its `version`, and the shelter goes by the highest that it has seen.
// `told` is the version that the shelter has answered for. `shelter` is stored before anything is sent, and no other
// takes the draft. `wrong` names an input that was refused, and `isLate` says that staff had accepted another version.
// `tried` is the version that was last sent, with or without an answer. `camp` is where it was first sent, and so where
// its place is. `notBefore` is the time at the last shelter that the phone had heard when the draft was dated.
//
// A draft that moves to another shelter keeps its key, so that two shelters which accept it make one person. It leaves
// behind a deleted draft for the first shelter, which is `sentAs` that key, and `isMove` until the visitor deletes it.

const newDraft = (form) =>
  ({ key: crypto.getRandomValues(new Uint32Array(4)).join("-"), form, state: "writing", version: 0 });
const moved = (draft, state, changes) => ({ ...draft, state, version: draft.version + 1, ...changes });
const deleted = (draft) => draft.shelter === undefined ? null : moved(draft, "deleted", { values: null, wrong: null });
const keyAtShelter = (draft) => draft.sentAs || draft.key;
const datedNow = () => ({ writtenAt: Date.now(), notBefore: nearby.time });
const isTold = (draft) => draft.told === draft.version;
const isHandedIn = (draft) => draft.state === "done" || (draft.state === "ready" && isTold(draft));

// The first layout gave each version a key of its own, and did not count them or note who had been sent them.
function upgrade({ oldVersion, target: { result: database, transaction } }) {
  if (!oldVersion) {
    database.createObjectStore("items", { keyPath: "key" });
    database.createObjectStore("settings");
  }
  const items = transaction.objectStore("items");
  items.getAll().onsuccess = ({ target }) => {
    items.clear();
    const unsent = new Set();
    for (const { key, firstKey = key, isWithdrawal, ...rest } of target.result) {
      const state = isWithdrawal ? "deleted" : rest.values ? "ready" : "done";
      // Nothing takes the place of unsent words. Sending them replaces the version that a withdrawal was for.
      if (unsent.has(firstKey) && state !== "ready") continue;
      const newKey = unsent.has(firstKey) ? newDraft().key : firstKey;
      if (state === "ready") unsent.add(firstKey);
      items.put({ ...rest, key: newKey, state, version: firstKey === key ? 0 : 1000, shelter: "", endedAt: rest.sentAt });
    }
  };
}

// Resolves once the transaction is on disk. A connection is not kept, because a phone may close it in the background.
function transact(store, mode, request) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("floodline-visit", 2);
    opening.onupgradeneeded = upgrade;
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => resolve(opening.result);
  }).then((database) => new Promise((resolve, reject) => {
    const transaction = database.transaction(store, mode, { durability: "strict" });
    const asked = request(transaction.objectStore(store));
    transaction.oncomplete = () => resolve(asked.result);
    transaction.onabort = () => reject(transaction.error);
    database.close();
  }));
}

// The drafts that the browser has failed to store. They last only while the page is open.
const unstored = new Map();

// Oldest first.
async function drafts() {
  const stored = await transact("items", "readonly", (items) => items.getAll()).catch(() => []);
  const found = [...stored.filter(({ key }) => !unstored.has(key)), ...unstored.values()];
  return found.filter(Boolean).sort((one, other) => one.writtenAt - other.writtenAt);
}

// Changes a draft as it now is, which another tab may have made different from `known`, and gives the result.
// `change` gives nothing to remove the draft. One that has been removed stays so, unless it `isNew`.
async function modify(known, change, isNew) {
  let changed;
  const apply = (stored) => {
    const current = unstored.has(known.key) ? unstored.get(known.key) : stored;
    return (changed = current && change(current));
  };
  try {
    await transact("items", "readwrite", (items) => Object.assign(items.get(known.key), {
      onsuccess: ({ target }) => (apply(isNew ? known : target.result) ? items.put(changed) : items.delete(known.key)),
    }));
    unstored.delete(known.key);
  } catch {
    unstored.set(known.key, apply(known));
  }
  return changed;
}

const add = (draft) => modify(draft, (same) => same, true);
// An answer is about one version, and says nothing of any that the visitor has made since.
const note = (known, news) => modify(known, (draft) => (draft.version === known.version ? { ...draft, ...news } : draft));

// ---- Sending

// The shelter that last answered. Two shelters can have one address, each on its own Wi-Fi.
const nearby = { name: undefined, heardAt: -Infinity, isBusy: false, askedAfterAt: -Infinity };
const isWithin = (span, time) => Math.abs(Date.now() - time) < span;
const isForAnother = ({ shelter }) => Boolean(shelter && nearby.name !== undefined && shelter !== nearby.name);

function request(address, options) {
  const patience = new AbortController();
  setTimeout(() => patience.abort(), ANSWER_WITHIN_MS);
  return fetch(address, { ...options, signal: patience.signal });
}

async function findShelter() {
  if (isWithin(IN_RANGE_FOR_MS, nearby.heardAt)) return true;
  const response = await request(`${location.pathname}?who`, { method: "HEAD", cache: "no-store" }).catch(() => null);
  if (!response || !response.ok || response.redirected) return false;
  // A shelter that has not been upgraded yet gives no name. It takes drafts, but cannot say what became of them.
  const [name, camp, time] = ["shelter", "camp", "time"].map((about) => response.headers.get(`floodline-${about}`) || "");
  Object.assign(nearby, { name, camp: decodeURIComponent(camp), time: time || nearby.time, heardAt: Date.now() });
  if (time) transact("settings", "readwrite", (settings) => settings.put(time, "time")).catch(() => {});
  return true;
}

// Gives the shelter's answer, or {} if there is none.
async function post(shelter, inputs) {
  const body = new URLSearchParams({ ...inputs, "floodline-shelter": shelter });
  const options = { method: "POST", body, headers: { Accept: "application/json" } };
  // A browser drops its copy of any address that it posts to, so this is not the page's own.
  const read = (response) => (response.status === 413 ? { receipt: "too_large" } : response.json());
  const answer = await request(`${location.pathname}?send`, options).then(read).catch(() => ({}));
  nearby.isBusy = answer.receipt === "busy";
  if (answer.receipt === "elsewhere" || !(answer.receipt || answer.fates)) nearby.heardAt = -Infinity;
  return answer;
}

// A draft that is being changed is withdrawn meanwhile, since the change may be a mark of "do not disclose". The shelter
// is told that it is not deleted, and keeps a version that has the mark.
const isDue = (draft) => !isTold(draft) && draft.state !== "done" &&
  (draft.state === "ready" ? !draft.wrong : draft.shelter !== undefined);

const longestIn = (values) =>
  Object.keys(values).reduce((one, other) => (new Blob([values[other]]).size > new Blob([values[one]]).size ? other : one));

// Tells the shelter of a draft's latest version, and gives false if it did not take it. A repeat counts once.
async function send(known) {
  const sending = (it) =>
    ({ ...it, shelter: it.shelter || nearby.name, camp: it.camp || nearby.camp, tried: it.version, isRepeat: it.tried === it.version });
  const draft = await modify(known, (it) => (isDue(it) ? sending(it) : it));
  if (!draft || !isDue(draft)) return true;
  const [{ version, state, values, writtenAt }, key] = [draft, keyAtShelter(draft)];
  const withdrawal = { deleted: state === "writing" || draft.isMove ? "changing" : "yes" };
  const contents = state === "ready" ? { ...values, waited: Math.floor((Date.now() - writtenAt) / 1000) } : withdrawal;
  if (nearby.name && state === "ready") Object.assign(contents, { "first-camp": draft.camp, "not-before": draft.notBefore || "" });
  if (nearby.name && (draft.wasLost || draft.isRepeat)) contents.again = "yes";
  if (!nearby.name && (version > 1 || contents.deleted)) contents["first-key"] = key;
  const { receipt, input } = await post(draft.shelter, { ...contents, key, version });
  if (receipt === "too_large") {
    // The shelter has read none of it, so any earlier version has yet to be withdrawn.
    const refused = (it) => moved(it, "writing", { wrong: longestIn(values), isTooLong: true });
    await modify(draft, (it) => (it.version === version ? refused(it) : it));
    return true;
  }
  if (receipt === "invalid") {
    await note(draft, { wrong: input });
    return state === "ready";
  }
  if (receipt !== "received" && receipt !== "late") return false;
  const endedAt = state === "deleted" ? Date.now() : undefined;
  await note(draft, { told: version, isLate: draft.isLate || receipt === "late", sentAt: Date.now(), endedAt });
  return true;
}

// Drops the contents of what staff have dealt with. What the tray has lost becomes due again.
async function askAfter(told) {
  const { fates } = await post(nearby.name, { "ask-after": told.map((it) => `${keyAtShelter(it)}.${it.version}`).join(" ") });
  if (!fates) return;
  nearby.askedAfterAt = Date.now();
  for (const [index, draft] of told.entries()) {
    if (fates[index] === "absent") await note(draft, { told: null, wasLost: true, endedAt: undefined });
    if (fates[index] === "closed" && draft.state === "ready") await note(draft, { state: "done", values: null, endedAt: Date.now() });
  }
}

async function sendDrafts() {
  const isAwaited = (draft) => isTold(draft) && draft.state !== "done" && !isWithin(ASK_AFTER_EVERY_MS, nearby.askedAfterAt);
  const forHere = async (test) => (await drafts()).filter((draft) => test(draft) && !isForAnother(draft));
  const pending = (await drafts()).filter((draft) => isDue(draft) || isAwaited(draft));
  // No request is made for another shelter's draft, so none would show that the phone is back there.
  if (pending.some(isForAnother)) nearby.heardAt = -Infinity;
  if (!pending.length || !(await findShelter())) return;
  const awaited = await forHere(isAwaited);
  if (awaited.length && nearby.name) await askAfter(awaited.slice(0, MAX_ASKED_AFTER));
  // A full tray refuses a new draft, which must not hold up one that takes an earlier version back.
  const urgency = ({ state, version }) => (state !== "ready" ? 2 : version > 1 ? 1 : 0);
  for (const draft of (await forHere(isDue)).sort((one, other) => urgency(other) - urgency(one))) {
    if (!(await send(draft)) && !(nearby.isBusy && urgency(draft))) return;
    await refresh();
  }
}

let sendNow = () => {};

async function keepSending() {
  for (;;) {
    const woken = new Promise((wake) => (sendNow = wake));
    await sendDrafts().catch(() => {});
    // Another tab may have sent or written something.
    await refresh();
    setTimeout(sendNow, nearby.isBusy ? RETRY_WHEN_BUSY_MS : RETRY_MS);
    await woken;
  }
}

// ---- The list of drafts

// The draft that each form holds, as this tab last stored or read it.
const inForm = new Map();
const isInForm = ({ form, key }) => inForm.has(form) && inForm.get(form).key === key;
const isOnScreen = (draft) => draft.state === "writing" && isInForm(draft) && byId(draft.form).parentElement.open;
let shown;

function showOutbox(drafts) {
  // A new draft is not listed while it is being typed, since that would move its form.
  const isListed = (draft) => (draft.state === "deleted" ? draft.isLate && !draft.isMove : draft.version > 0 || !isOnScreen(draft));
  const listed = drafts.filter(isListed).reverse();
  const items = listed.map((draft) => (draft.state === "deleted" ? showTooLate : isHandedIn(draft) ? showReceipt : showDraft)(draft));
  // A button must not be replaced under a finger unless something has changed.
  const state = JSON.stringify([listed.map(({ key }) => key), items.map((item) => item.textContent)]);
  if (state === shown) return;
  shown = state;
  const list = byId("outbox").querySelector("ul");
  list.textContent = "";
  list.append(...items);
  byId("outbox").hidden = !items.length;
}

const hint = (message) => element("p", { className: "hint" }, say(message));
const subject = (form, detail) => element("p", {}, ...(form ? [say(`form-${form}`), " · "] : []), element("bdi", {}, detail));
const timeOf = (at) => new Date(at).toLocaleTimeString(language.code, { hour: "numeric", minute: "2-digit" });
const lateness = ({ isLate }) => (isLate ? [element("p", { className: "late" }, say("late-change"))] : []);

const buttonFor = (draft, message, action, question) =>
  element("button", { onclick: () => (!question || confirm(say(question))) && act(() => action(draft)).then(() => sendNow()) }, say(message));
const aboutTheCopy = (draft) =>
  (isForAnother(draft) ? [hint("received-elsewhere"), buttonFor(draft, "send-here", sendHere)] : [hint("received-kept")]);

const showReceipt = (draft) => element("li", { className: "item received" },
  element("strong", {}, say("received")),
  subject(draft.form, timeOf(draft.sentAt)),
  ...lateness(draft),
  hint("received-next"),
  ...(draft.values && !unstored.has(draft.key) ? aboutTheCopy(draft) : []));

const showTooLate = (draft) => element("li", { className: "item too-late" },
  element("strong", {}, say("late-delete")),
  subject(draft.form, timeOf(draft.sentAt)),
  element("p", {}, say("late-delete-next")));

function showDraft(draft) {
  const why = isOnScreen(draft) ? "draft-open"
    : draft.isTooLong ? "too-long"
    : draft.state === "writing" ? "draft-unfinished"
    : draft.wrong ? "draft-refused"
    : isForAnother(draft) ? "draft-elsewhere"
    : nearby.isBusy ? "draft-busy" : "draft-waits";
  return element("li", { className: "item" },
    element("strong", {}, say("draft")),
    subject(draft.form, draft.values.name || draft.values.looks || "…"),
    ...lateness(draft),
    hint(why),
    ...(why === "draft-elsewhere" ? [buttonFor(draft, "send-here", sendHere)] : []),
    buttonFor(draft, "change", change),
    buttonFor(draft, "delete", remove, "delete-sure"));
}

// ---- The forms

// What the visitor does is carried out one thing at a time, and the page is brought up to date after each.
let lastAct = Promise.resolve();
const act = (work) => (lastAct = lastAct.then(work).then(followDrafts).catch(console.error));
const refresh = () => act(() => {});

const valuesOf = (form) => Object.fromEntries(new FormData(form));
const inputsOf = (form) => [...form.querySelectorAll("input[name]:not([type=hidden]), textarea")];
const isChoice = (input) => ["radio", "checkbox"].includes(input.type);
const isBlank = (form) => inputsOf(form).every((input) => (isChoice(input) && !input.checked) || !input.value);
const haveSameWords = (...two) => new Set(two.map((values) => JSON.stringify({ ...values, language: "" }))).size === 1;
const isAsHeld = (draft, held) => draft.version === held.version && haveSameWords(draft.values, held.values);
// The forms in which something has been typed since they were last stored.
const touched = new Set();

function complain(form, name, message) {
  const input = form.querySelector(`[name="${name}"]`);
  input.setCustomValidity(say(message));
  input.reportValidity();
  for (const event of ["input", "reset"]) form.addEventListener(event, () => input.setCustomValidity(""), { once: true });
}

const complainOfRefusal = (form, draft) => complain(form, draft.wrong, draft.isTooLong ? "too-long" : "check-this");

// Every script's digits are runs of ten code points, in order.
function valueOfDigit(digit) {
  let below = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(digit.codePointAt(0) - below - 1))) below++;
  return below % 10;
}

// Whether the shelter would refuse an age or a day. It may not see the draft until its writer has forgotten the details.
function isOutOfRange({ type, value, dataset }) {
  if (dataset.oldest) return Number(value.replace(/\p{Nd}/gu, valueOfDigit)) > dataset.oldest;
  const start = type === "date" && new Date(`${value}T00:00`).getTime();
  // A clock that is behind the shelter's cannot tell which days are still to come.
  const isClockBehind = Date.now() < (nearby.time - 3600) * 1000;
  return start < 0 || (start > Date.now() && !isClockBehind);
}

function clear(form) {
  inForm.delete(form.id);
  touched.delete(form);
  form.reset();
}

function fill(form, draft) {
  clear(form);
  inForm.set(form.id, draft);
  for (const input of inputsOf(form)) {
    const value = draft.values[input.name] || "";
    if (isChoice(input)) input.checked = input.value === value;
    else input.value = value;
  }
}

// A form follows what another tab does to its draft.
async function followDrafts() {
  const current = await drafts();
  for (const draft of current.filter(isInForm)) {
    const form = byId(draft.form);
    if (touched.has(form) || isAsHeld(draft, inForm.get(form.id))) continue;
    if (draft.state === "writing") fill(form, draft);
    else clear(form);
  }
  showOutbox(current);
}

// Stores what a form has. If another tab has changed its draft meanwhile, both are kept, as two drafts.
async function keep(form) {
  touched.delete(form);
  const [held, values, isEmpty] = [inForm.get(form.id), valuesOf(form), isBlank(form)];
  let isOurs = false;
  let kept = held && await modify(held, (draft) => {
    isOurs = isAsHeld(draft, held);
    if (!isOurs) return draft;
    // A report is dated by when its words were first finished, which may be days before it is sent. After that, only
    // another place or status is fresh news.
    const news = ({ withheld, ...words }) => (draft.version ? { place: words.place, status: words.status } : words);
    const isFresh = !haveSameWords(news(draft.values), news(values));
    const camp = draft.values.place === values.place ? draft.camp : undefined;
    return isEmpty ? deleted(draft) : { ...draft, values, camp, ...(isFresh && datedNow()) };
  });
  if (isEmpty) return void inForm.delete(form.id);
  if (!isOurs) kept = await add({ ...newDraft(form.id), values, ...datedNow() });
  inForm.set(form.id, kept);
  return kept;
}

async function change(known) {
  const form = byId(known.form);
  const draft = await modify(known, (it) => (it.state === "ready" ? moved(it, "writing") : it));
  if (!draft || draft.state !== "writing") return;
  while (touched.has(form)) await keep(form);
  if (!isInForm(draft)) fill(form, draft);
  form.parentElement.open = true;
  form.parentElement.scrollIntoView();
  if (draft.wrong) complainOfRefusal(form, draft);
}

// Words that are on the screen stay there, and make a new draft if they are sent.
async function remove(known) {
  if (isOnScreen(known)) inForm.delete(known.form);
  else if (isInForm(known)) clear(byId(known.form));
  await modify(known, deleted);
  for (const left of (await drafts()).filter(({ sentAs }) => sentAs === known.key)) {
    await modify(left, (it) => moved(it, "deleted", { isMove: false, endedAt: undefined }));
  }
}

// The first shelter may have the draft, and is told to drop it if the phone is ever there again.
async function sendHere(known) {
  const draft = (await drafts()).find(({ key, state }) => key === known.key && state === "ready");
  if (!draft) return;
  const { key, form, version, shelter, writtenAt } = draft;
  // It skips the two versions that are left to the first shelter: the move, and any deletion. The draft moves first,
  // since a phone that stops in between must not take the first shelter's withdrawal for the end of it.
  await modify(draft, (it) => ({ ...it, version: it.version + 3, shelter: undefined, wasLost: false }));
  await add({ ...newDraft(form), sentAs: key, isMove: true, state: "deleted", version: version + 1, shelter, writtenAt });
}

// The draft is stored before it is sent, and the form is cleared only once one of the two has succeeded.
async function submit(form) {
  const { name, looks = "" } = valuesOf(form);
  if (!/[^\s\p{Cf}]/u.test(name + looks)) return complain(form, "name", "name-or-looks");
  const tooLong = inputsOf(form).find((input) => [...input.value].length > input.dataset.most);
  if (tooLong) return complain(form, tooLong.name, "too-long");
  const impossible = inputsOf(form).find(isOutOfRange);
  if (impossible) return complain(form, impossible.name, "check-this");
  byId("problem").hidden = true;
  if (await wasSentByAnotherTab(form)) return finish(form);
  const kept = await keep(form);
  let draft = await modify(kept, (it) => moved(it, "ready", { values: kept.values, wrong: null, isTooLong: false, endedAt: undefined }));
  if (unstored.has(draft.key)) {
    if (await findShelter()) await send(draft);
    draft = await modify(draft, (it) => (isHandedIn(it) || it.isTooLong ? it : moved(it, "writing")));
  }
  if (draft.state === "writing") {
    inForm.set(form.id, draft);
    if (draft.wrong) return complainOfRefusal(form, draft);
    return Object.assign(byId("problem"), { hidden: false, textContent: `${say("not-sent")} ${say("cannot-keep")}` }).focus();
  }
  // Something was typed or ticked while this was under way, which begins a change.
  if (touched.has(form)) return inForm.set(form.id, await modify(draft, (it) => moved(it, "writing", { values: kept.values })));
  return finish(form);
}

async function wasSentByAnotherTab(form) {
  const held = inForm.get(form.id);
  if (!held || !haveSameWords(held.values, valuesOf(form))) return false;
  return (await drafts()).some(({ key, state }) => key === held.key && ["ready", "done"].includes(state));
}

async function finish(form) {
  clear(form);
  form.parentElement.open = false;
  sendNow();
  await followDrafts();
  byId("outbox").focus();
  scrollTo(0, 0);
}

for (const form of all("form")) {
  form.addEventListener("input", () => {
    touched.add(form);
    act(() => touched.has(form) && keep(form));
  });
  // Enter must not send before the choice of "do not disclose", from a tick box or a date any more than from a text.
  form.addEventListener("keydown", (event) => event.key === "Enter" && event.target.matches("input") && event.preventDefault());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const button = form.querySelector("button");
    button.disabled = true;
    act(() => submit(form)).then(() => (button.disabled = false));
  });
  form.parentElement.addEventListener("toggle", refresh);
}

for (const link of all("nav a")) {
  link.addEventListener("click", (event) => {
    event.preventDefault();
    speak([link.lang]);
    refresh();
    transact("settings", "readwrite", (settings) => settings.put(link.lang, "language")).catch(() => {});
  });
}

for (const event of ["online", "visibilitychange"]) addEventListener(event, () => sendNow());

// Puts what was being typed back in its form, and forgets old receipts.
async function resume() {
  for (const draft of (await drafts()).reverse()) {
    const form = byId(draft.form);
    if (Date.now() - draft.endedAt > RECEIPT_SHOWN_MS) await modify(draft, () => null);
    if (draft.state !== "writing" || !isBlank(form)) continue;
    fill(form, draft);
    if (!document.querySelector("details[open]")) form.parentElement.open = true;
  }
}

async function start() {
  const search = findShelter();
  const preferred = [new URLSearchParams(location.search).get("language"), ...navigator.languages, "en"];
  speak(preferred);
  try {
    speak([await transact("settings", "readonly", (settings) => settings.get("language")), ...preferred]);
    const lastHeard = await transact("settings", "readonly", (settings) => settings.get("time"));
    nearby.time ||= lastHeard;
    byId("out-of-range").hidden = false;
  } catch {
    // A browser with no storage can still send while it is in range.
  }
  await act(resume);
  // Brings the browser's copy of this page up to date for next time. Any other answer than a shelter's would replace it too.
  search.then(() => nearby.name && fetch(location.href, { cache: "no-cache" }).then((response) => response.text())).catch(() => {});
  keepSending();
}

start();
