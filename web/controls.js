// Run control. Each command passes a dialog, which fixes its run and asks who sends it.
import { fetchResource, setToken, submitCommand } from "./api.js";
import { createElement, getElement, setNote, setText } from "./dom.js";
import { invalidateHistory } from "./history.js";

const ALLOWED_STATES = {
  start: ["ready", "stopped"],
  pause: ["running"],
  resume: ["paused"],
  stop: ["running", "paused"],
  resync: ["running", "paused"],
};
// The tab stays open from shift to shift, so it must forget who used it.
const NAME_LIFETIME_MS = 5 * 60 * 1000;

let latestStatus = null;
let hasRequestedCommands = false;
let pendingCommand = null;
let lastUser = { name: "", time: -Infinity };

const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

/** `argument` is the text or the file name that the command has, if any. */
function describeCommand({ command, target, run }, argument, state) {
  const subject = command === "apply" ? "the cluster file's selection" : target ?? argument;
  if (subject === undefined) return `${capitalize(command)} run ${run}`;
  const isForNextRun = ["configure", "apply"].includes(command) || ALLOWED_STATES.start.includes(state);
  return `${capitalize(command)} ${subject} ${isForNextRun ? `from run ${run + 1}` : `in run ${run}`}`;
}

function describeEffect(name, { run, event }) {
  if (name.endsWith("mask")) return `run ${run}, from event ${event}`;
  if (name === "prescale" && event > 0) return `run ${run}, from luminosity block ${event}`;
  return ["prescale", "configure", "apply"].includes(name) ? `from run ${run + 1}` : `run ${run}`;
}

function renderConfirmButton() {
  const name = getElement("user").value.trim();
  setText("command-confirm", capitalize(pendingCommand.command) +
    (pendingCommand.force ? " anyway" : "") + (name ? ` as ${name}` : ""));
}

function openDialog(command, warning = "", needsToken = false) {
  pendingCommand = command;
  setText("command-warning", warning);
  getElement("command-token-label").hidden = !needsToken;
  renderConfirmButton();
  getElement("command-dialog").showModal();
  // With the name filled in, a second press of Enter must not be enough to confirm.
  if (needsToken) getElement("command-token").focus();
  else if (getElement("user").value) getElement("command-cancel").focus();
}

async function prepareCommand(spec, argumentInput) {
  const { run, state } = latestStatus;
  const command = { command: spec.name, run: run + (spec.name === "start" ? 1 : 0) };
  const input = spec.target_roles.length > 0 ? getElement("target") : argumentInput;
  const text = input?.value.trim();
  if (text === "") {
    setNote("command-result", `${capitalize(spec.name)} needs a ${spec.argument || "node"}.`, true);
    return input.focus();
  }
  if (spec.target_roles.length > 0) {
    command.target = /^[\d,-]+$/.test(text) ? `${spec.target_roles[0]}:${text}` : text;
  }
  const file = argumentInput?.files?.[0];
  if (argumentInput) command[spec.argument] = file ? await file.text() : text;
  setText("command-title", describeCommand(command, file?.name ?? text, state));
  setText("command-description", `${spec.description}.`);
  const isNameRecent = Math.abs(Date.now() - lastUser.time) < NAME_LIFETIME_MS;
  getElement("user").value = isNameRecent ? lastUser.name : "";
  getElement("comment").value = "";
  openDialog(command);
}

async function executeCommand(command) {
  const label = getElement("command-title").textContent;
  // Stop must stay available while the filters prepare a selection, which can take minutes.
  getElement("controls").disabled = !["configure", "apply"].includes(command.command);
  setNote("command-result", `${label}: sending…`);
  try {
    const result = await submitCommand(command);
    setNote("command-result", `${label}: committed (${describeEffect(command.command, result)})`);
    invalidateHistory();
  } catch (error) {
    const reason = error.message.replace("; --force overrides this", "");
    setNote("command-result", `${label}: ${reason}`, true);
    if ([401, 403].includes(error.status)) openDialog(command, capitalize(reason), true);
    else if (reason !== error.message) openDialog({ ...command, force: true }, capitalize(reason));
  }
  getElement("controls").disabled = false;
}

function confirmCommand(submission) {
  submission.preventDefault();
  if (!getElement("command-dialog").open) return;
  getElement("command-dialog").close();
  const token = getElement("command-token");
  if (token.value) setToken(token.value);
  token.value = "";
  lastUser = { name: getElement("user").value.trim(), time: Date.now() };
  executeCommand({ ...pendingCommand, user: lastUser.name, comment: getElement("comment").value });
}

function addCommand(spec) {
  const button = createElement("button", "", capitalize(spec.name));
  const input = spec.argument ? createElement("input") : null;
  Object.assign(button, { title: spec.description, onclick: () => prepareCommand(spec, input) });
  button.dataset.command = spec.name;
  if (!input) {
    return getElement(spec.target_roles.length ? "node-commands" : "run-commands").append(button);
  }
  Object.assign(input, { id: `${spec.name}-argument`, placeholder: spec.argument,
    title: spec.description, type: spec.argument_is_file ? "file" : "text" });
  getElement("controls").append(createElement("div", "row", input, button));
}

/** Creates a button for each command of the API, once. */
export async function loadCommands() {
  if (hasRequestedCommands) return;
  hasRequestedCommands = true;
  try {
    (await fetchResource("/v1/commands")).commands.forEach(addCommand);
    enableControls(latestStatus);
  } catch {
    hasRequestedCommands = false;
  }
}

export function initializeControls() {
  getElement("command-form").onsubmit = confirmCommand;
  getElement("command-cancel").onclick = () => getElement("command-dialog").close();
  getElement("user").oninput = renderConfirmButton;
  // A held key would open the dialog and then confirm it, or send the last command again.
  document.addEventListener("keydown", (press) => {
    if (press.repeat && press.key === "Enter") press.preventDefault();
  }, true);
  // The second click of a double click would hit whatever the first has brought under the pointer.
  document.addEventListener("click", (click) => {
    if (click.detail < 2 || !click.target.matches(":is(#controls, dialog) button")) return;
    click.preventDefault();
    click.stopPropagation();
  }, true);
}

/** Enables the commands that are valid in the run state of `status`; none if it is null. */
export function enableControls(status) {
  latestStatus = status;
  getElement("command-confirm").disabled = status === null;
  for (const button of document.querySelectorAll("button[data-command]")) {
    const states = ALLOWED_STATES[button.dataset.command];
    button.disabled = status === null || (states !== undefined && !states.includes(status.state));
  }
}
