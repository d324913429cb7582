// The visitors' page: changes its language, keeps drafts in IndexedDB, and sends them when the shelter answers.
// It uses nothing that needs HTTPS, and puts what a visitor typed into the page only as text.
"use strict";

const RETRY_MS = 3000;
// Slow enough that a phone with many drafts stays within the shelter's rate limit.
const RETRY_WHEN_BUSY_MS = 15000;
const ANSWER_WITHIN_MS = 10000;
// A note that something was handed in has no name in it, and is shown for a day.
const RECEIPT_SHOWN_MS = 86400000;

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

// ---- Storage. An item is { key, form, writtenAt }, with `values` while it is a draft and `sentAt` afterwards.
// A draft that the shelter has refused names the input in `wrong`. One that has been deleted leaves an item that
// `isWithdrawal`, until the shelter has been told: it may have the draft though its receipt was lost.

// Resolves once the transaction is on disk. A connection is not kept, because a phone may close it in the background.
function transact(store, mode, request) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("floodline-visit", 1);
    opening.onupgradeneeded = () => {
      opening.result.createObjectStore("items", { keyPath: "key" });
      opening.result.createObjectStore("settings");
    };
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

const forget = (item) => transact("items", "readwrite", (items) => items.delete(item.key));

// Does nothing if the item has been deleted or changed meanwhile, since that takes its key away.
const update = (item) => transact("items", "readwrite", (items) =>
  Object.assign(items.get(item.key), { onsuccess: ({ target }) => target.result && items.put(item) }));

const withdraw = ({ key, firstKey = key, writtenAt }) => transact("items", "readwrite", (items) => {
  items.delete(key);
  return items.put({ key: `${key}-deleted`, firstKey, writtenAt, isWithdrawal: true, values: { deleted: "yes" } });
});

// Oldest first.
async function stored() {
  const items = await transact("items", "readonly", (items) => items.getAll()).catch(() => []);
  return items.sort((one, other) => one.writtenAt - other.writtenAt);
}

// ---- Sending

// The draft that each form holds: one that is being changed, or that could not be stored. It waits meanwhile.
const inForm = new Map();
const isInForm = (item) => inForm.has(item.form) && inForm.get(item.form).key === item.key;
const hasEarlierVersion = ({ key, firstKey = key }) => firstKey !== key;
let isShelterBusy = false;

// Gives the shelter's receipt, or {} if there is none. The shelter counts a draft once, however often it is sent.
async function send({ key, firstKey, values, writtenAt }) {
  const body = new URLSearchParams({ ...values, key, waited: Math.floor((Date.now() - writtenAt) / 1000) });
  if (hasEarlierVersion({ key, firstKey })) body.set("first-key", firstKey);
  const patience = new AbortController();
  setTimeout(() => patience.abort(), ANSWER_WITHIN_MS);
  const options = { method: "POST", body, headers: { Accept: "application/json" }, signal: patience.signal };
  return fetch(location.pathname, options).then((response) => response.json()).catch(() => ({}));
}

const asSent = ({ key, form, writtenAt }) => ({ key, form, writtenAt, sentAt: Date.now() });

async function sendDrafts() {
  for (;;) {
    const unsent = (await stored()).filter((item) => item.values && !item.wrong && !isInForm(item));
    // A full tray refuses a new draft, which must not hold up one that takes an earlier version back.
    const draft = unsent.find((item) => item.isWithdrawal) || unsent.find(hasEarlierVersion) || unsent[0];
    if (!draft) return;
    const { receipt, input } = await send(draft);
    isShelterBusy = receipt === "busy";
    if (receipt === "received") await (draft.isWithdrawal ? forget(draft) : update(asSent(draft)));
    else if (receipt === "invalid") await update({ ...draft, wrong: input });
    else return;
    await showOutbox();
  }
}

let sendNow = () => {};

async function keepSending() {
  for (;;) {
    const woken = new Promise((wake) => (sendNow = wake));
    await sendDrafts().catch(() => {});
    // Another tab may have sent or written something.
    await showOutbox();
    setTimeout(sendNow, isShelterBusy ? RETRY_WHEN_BUSY_MS : RETRY_MS);
    await woken;
  }
}

// ---- The list of drafts

// What was handed in from a browser that cannot store anything.
const unstoredReceipts = [];
let shown;

async function showOutbox() {
  const items = [...(await stored()), ...unstoredReceipts].filter((item) => !item.isWithdrawal).reverse();
  // A button must not be replaced under a finger unless something has changed.
  const state = JSON.stringify([items, items.map(isInForm), isShelterBusy, language.code]);
  if (state === shown) return;
  shown = state;
  const list = byId("outbox").querySelector("ul");
  list.textContent = "";
  list.append(...items.map((item) => (item.values ? showDraft(item) : showReceipt(item))));
  byId("outbox").hidden = !items.length;
}

function showReceipt({ form, sentAt }) {
  const time = new Date(sentAt).toLocaleTimeString(language.code, { hour: "numeric", minute: "2-digit" });
  return element("li", { className: "item received" },
    element("strong", {}, say("received")),
    element("p", {}, say(`form-${form}`), " · ", element("bdi", {}, time)),
    element("p", { className: "hint" }, say("received-next")));
}

function showDraft(draft) {
  const why = isInForm(draft) ? "draft-open" : draft.wrong ? "draft-refused" : isShelterBusy ? "draft-busy" : "draft-waits";
  const remove = () => confirm(say("delete-sure")) && withdraw(draft).then(showOutbox).then(() => sendNow());
  return element("li", { className: "item" },
    element("strong", {}, say("draft")),
    element("p", {}, say(`form-${draft.form}`), " · ", element("bdi", {}, draft.values.name || draft.values.looks)),
    element("p", { className: "hint" }, say(why)),
    element("button", { onclick: () => change(draft) }, say("change")),
    element("button", { onclick: remove }, say("delete")));
}

// ---- The forms

function complain(form, name, message) {
  const input = form.querySelector(`[name="${name}"]`);
  input.setCustomValidity(say(message));
  input.reportValidity();
  for (const event of ["input", "reset"]) form.addEventListener(event, () => input.setCustomValidity(""), { once: true });
}

function change(draft) {
  const form = byId(draft.form);
  inForm.set(draft.form, draft);
  for (const input of form.querySelectorAll("input:not([type=hidden]), textarea")) {
    const value = draft.values[input.name] || "";
    if (["radio", "checkbox"].includes(input.type)) input.checked = input.value === value;
    else input.value = value;
  }
  form.parentElement.open = true;
  form.parentElement.scrollIntoView();
  if (draft.wrong) complain(form, draft.wrong, "check-this");
  showOutbox();
}

// The draft is stored before it is sent, and the form is cleared only once one of the two has succeeded.
async function submit(form) {
  const values = Object.fromEntries(new FormData(form));
  if (!/[^\s\p{Cf}]/u.test(values.name + (values.looks || ""))) return complain(form, "name", "name-or-looks");
  const earlier = inForm.get(values.form);
  // A changed draft gets a new key, so that a late receipt for its earlier words cannot be taken for its own.
  const isUnchanged = earlier && JSON.stringify(earlier.values) === JSON.stringify(values);
  const key = isUnchanged ? earlier.key : crypto.getRandomValues(new Uint32Array(4)).join("-");
  // The shelter may have an earlier version whose receipt was lost, and finds it by the first key.
  const firstKey = earlier ? earlier.firstKey || earlier.key : key;
  const draft = { key, firstKey, form: values.form, writtenAt: earlier ? earlier.writtenAt : Date.now(), values };
  byId("problem").hidden = true;
  try {
    await transact("items", "readwrite", (items) => {
      if (earlier) items.delete(earlier.key);
      return items.put(draft);
    });
  } catch {
    inForm.set(draft.form, draft);
    const { receipt, input } = await send(draft);
    if (receipt === "invalid") return complain(form, input, "check-this");
    if (receipt !== "received") {
      return Object.assign(byId("problem"), { hidden: false, textContent: `${say("not-sent")} ${say("cannot-keep")}` }).focus();
    }
    unstoredReceipts.push(asSent(draft));
  }
  inForm.delete(draft.form);
  form.reset();
  form.parentElement.open = false;
  sendNow();
  await showOutbox();
  byId("outbox").focus();
  scrollTo(0, 0);
}

for (const form of all("form")) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const button = form.querySelector("button");
    button.disabled = true;
    submit(form).finally(() => (button.disabled = false));
  });
  // Closing a form gives up a change to a draft, which is then sent as it was.
  form.parentElement.addEventListener("toggle", async () => {
    const draft = (await stored()).find((item) => item.form === form.id && isInForm(item));
    if (form.parentElement.open || !draft) return;
    inForm.delete(draft.form);
    form.reset();
    sendNow();
  });
}

for (const link of all("nav a")) {
  link.addEventListener("click", (event) => {
    event.preventDefault();
    speak([link.lang]);
    showOutbox();
    transact("settings", "readwrite", (settings) => settings.put(link.lang, "language")).catch(() => {});
  });
}

for (const event of ["online", "visibilitychange"]) addEventListener(event, () => sendNow());

async function start() {
  const preferred = [new URLSearchParams(location.search).get("language"), ...navigator.languages, "en"];
  speak(preferred);
  try {
    speak([await transact("settings", "readonly", (settings) => settings.get("language")), ...preferred]);
    byId("out-of-range").hidden = false;
    await Promise.all((await stored()).filter(({ sentAt }) => Date.now() - sentAt > RECEIPT_SHOWN_MS).map(forget));
  } catch {
    // A browser with no storage can still send while it is in range.
  }
  await showOutbox();
  // Brings the browser's copy of this page up to date for next time, if the shelter is in range.
  fetch(location.href, { cache: "no-cache" }).then((response) => response.text()).catch(() => {});
  keepSending();
}

start();
