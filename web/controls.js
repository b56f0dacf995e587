import { submitCommand } from "./api.js";
import { getElement, setNote } from "./dom.js";

const ALLOWED_STATES = {
  start: ["ready", "stopped"],
  pause: ["running"],
  resume: ["paused"],
  stop: ["running", "paused"],
};
const TARGET_ROLES = { mask: "readout", unmask: "readout", drain: "filter", undrain: "filter" };
const buttons = document.querySelectorAll("button[data-command]");

function readCommand(name) {
  const command = {
    command: name,
    user: getElement("user").value,
    comment: getElement("comment").value,
  };
  if (name in TARGET_ROLES) {
    const target = getElement("target").value.trim();
    command.target = /^\d+$/.test(target) ? `${TARGET_ROLES[name]}:${target}` : target;
  }
  return command;
}

async function executeCommand(name) {
  const command = readCommand(name);
  const label = command.target ? `${name} ${command.target}` : name;
  if (name === "stop" && !confirm("Stop the run? It cannot be resumed.")) return;
  localStorage.setItem("user", command.user);
  getElement("controls").disabled = true;
  setNote("command-result", `${label}: sending…`);
  try {
    const result = await submitCommand(command);
    const start = TARGET_ROLES[name] === "readout" ? `, from event ${result.event}` : "";
    setNote("command-result", `${label}: committed (run ${result.run}${start})`);
    getElement("comment").value = "";
  } catch (error) {
    setNote("command-result", `${label}: ${error.message}`, true);
  }
  getElement("controls").disabled = false;
}

export function initializeControls() {
  getElement("user").value = localStorage.getItem("user") ?? "";
  for (const button of buttons) button.onclick = () => executeCommand(button.dataset.command);
}

/** Enables the commands that are valid in the run `state`; none if it is null. */
export function enableControls(state) {
  for (const button of buttons) {
    const states = ALLOWED_STATES[button.dataset.command];
    button.disabled = state === null || (states !== undefined && !states.includes(state));
  }
}
