/** Turns a status into sentences that say where each problem is. */

import { createCard, createElement } from "./dom.js";
import { createBadge } from "./format.js";

/**
 * @typedef {import("./api.js").Status} Status
 * @typedef {[state: string, text: string]} Problem
 */

/** @type {Record<string, string>} */
const STALL_CAUSES = {
  epoch: "cannot commit",
  stream: "receive no changes",
  catch_up: "receive no rows of the catch-up",
};

/** @param {Status} status */
export function createProblemCards(status) {
  const items = [
    ...listOutages(status),
    ...status.nodes.flatMap(listNodeProblems),
    ...status.peers.flatMap((peer) => listLinkProblems(status, peer)),
    ...listNotices(status),
  ].map(([state, text]) => createElement("li", {}, createBadge(state), ` ${text}`));
  return items.length === 0
    ? []
    : [createCard("Problems", createElement("ul", { class: "problems" }, ...items))];
}

/** @param {number[]} nodeIds */
export function formatNodes(nodeIds) {
  return `${nodeIds.length === 1 ? "node" : "nodes"} ${nodeIds.join(", ")}`;
}

/**
 * Returns the sites that this one reaches, but `peer` does not hear.
 * @param {Status} status
 * @param {import("./api.js").PeerStatus} peer
 */
export function listUnheardSites({ peers }, peer) {
  return peers
    .filter(({ site, link }) => link === "up" && peer.silent_sites?.includes(site))
    .map(({ site }) => site);
}

/**
 * Returns whether `peer` is silent to this site and to all the others that this one reaches.
 * @param {Status} status
 * @param {import("./api.js").PeerStatus} peer
 */
export function isUnreachable({ peers }, { site, link }) {
  const witnesses = peers.filter((other) => other.link === "up");
  return (
    link === "down" &&
    witnesses.length > 0 &&
    witnesses.every((other) => other.silent_sites?.includes(site))
  );
}

/** @param {number[]} numbers in ascending order */
function formatRanges(numbers) {
  const firsts = numbers.filter((number, index) => numbers[index - 1] !== number - 1);
  const lasts = numbers.filter((number, index) => numbers[index + 1] !== number + 1);
  return firsts
    .map((first, index) => (first === lasts[index] ? first : `${first}-${lasts[index]}`))
    .join(", ");
}

/** @type {(status: Status) => Problem[]} */
function listOutages(status) {
  if (status.state === "no_coordinator") {
    const members = status.nodes.filter((node) => node.control_member).map(({ id }) => id);
    return [
      [
        "no_coordinator",
        `This node reaches no coordinator, which needs a majority of the ${formatNodes(members)}.`,
      ],
    ];
  }
  return [status, ...status.peers].flatMap(({ site, outage }) => {
    if (!outage) {
      return [];
    }
    const action = outage.nodes_to_start.length
      ? `Start its ${formatNodes(outage.nodes_to_start)}.`
      : "Check its recovering nodes.";
    return [
      [
        "stalled",
        `${site} does not replicate, because its partitions ${formatRanges(outage.partitions)} have no majority. ${action}`,
      ],
    ];
  });
}

/** @param {import("./api.js").NodeStatus} node */
function listNodeProblems(node) {
  /** @type {Problem[]} */
  const problems = [];
  const name = `Node ${node.id} (${node.endpoint})`;
  if (node.diverged) {
    problems.push(["diverged", `${name} holds other writes than its peers. Salvage the site.`]);
  }
  if (node.state === "down") {
    const rebuild = node.rebuild_in_s
      ? ` Its replicas will be rebuilt in ${node.rebuild_in_s} s.`
      : "";
    problems.push(["down", `${name} does not respond.${rebuild}`]);
  } else if (node.disk_full) {
    problems.push(["disk_full", `${name} accepts no writes. Free space on its disk.`]);
  } else if (node.recovering) {
    problems.push(["recovering", `${name} is being refilled by its peers. Keep them running.`]);
  }
  if (node.relayed_links?.length) {
    const peers = node.relayed_links.map((link) => `node ${link.node} of ${link.site}`);
    problems.push(["relayed", `${name} has a cut or slow link to ${peers.join(", ")}.`]);
  }
  return problems;
}

/**
 * @param {Status} status
 * @param {import("./api.js").PeerStatus} peer
 */
function listLinkProblems(status, peer) {
  /** @type {Problem[]} */
  const problems = [];
  const { site, link, stall, down_nodes: downNodes } = peer;
  if (isUnreachable(status, peer)) {
    problems.push([
      "unreachable",
      `No connected site hears ${site}. It has lost the majority of its nodes, or all of its links.`,
    ]);
  } else if (!["up", "retired", "unknown"].includes(link)) {
    problems.push([link, `${status.site} cannot exchange changes directly with ${site}.`]);
  }
  if (link === "up" && downNodes?.length) {
    problems.push(["degraded", `${site} gets no response from its ${formatNodes(downNodes)}.`]);
  }
  const unheardSites = listUnheardSites(status, peer);
  if (unheardSites.length > 0) {
    problems.push(["down", `${site} does not hear ${unheardSites.join(", ")}.`]);
  }
  if (stall) {
    const cause =
      stall.cause in STALL_CAUSES
        ? `${stall.partition_count} partitions on ${formatNodes(stall.nodes)} ${STALL_CAUSES[stall.cause]}`
        : "its changes depend on those of a third site";
    problems.push(["stalled", `Nothing arrives from ${site}, because ${cause}.`]);
  }
  return problems;
}

/** @param {Status} status */
function listNotices({ site, availability, catching_up: catchingUp, warnings }) {
  /** @type {Problem[]} */
  const problems = warnings.map(({ message }) => ["warning", message]);
  if (availability === "drained") {
    problems.unshift(["drained", `Clients avoid ${site} until you run curie site resume.`]);
  }
  if (catchingUp) {
    problems.unshift([
      "catching_up",
      `${site} has ${catchingUp.percent}% of what it missed from ${catchingUp.sites.join(", ")}.`,
    ]);
  }
  return problems;
}
