/** The page that shows the site's health, its links and this node's traffic. */

import { createCard, createElement, createTable, setContent } from "./dom.js";
import { createBadge, formatBytes, formatDuration, UNKNOWN } from "./format.js";
import { createPlot } from "./plot.js";
import { createProblemCards, formatNodes, listUnheardSites } from "./problems.js";
import { createSiteMap } from "./site-map.js";

/** @typedef {import("./api.js").Status} Status */

export class Overview {
  #summary = createElement("div", { class: "card" });
  #problems = createElement("div", { hidden: "" });
  #map = createElement("div");
  #links = createElement("div");
  #nodes = createElement("div");
  #throughput = createElement("div");
  #latency = createElement("div");

  element = createElement(
    "div",
    { class: "stack" },
    this.#problems,
    this.#summary,
    createElement(
      "div",
      { class: "grid" },
      createCard("Sites and replication lag", this.#map),
      createElement(
        "div",
        { class: "stack" },
        createCard("Links", this.#links),
        createCard("Nodes", this.#nodes),
      ),
    ),
    createElement(
      "div",
      { class: "grid" },
      createCard("Requests to this node", this.#throughput),
      createCard("Latency on this node", this.#latency),
    ),
  );

  /** Removes the colors of the states until the next update. */
  markStale() {
    this.element.classList.add("stale");
  }

  /**
   * @param {Status} status
   * @param {import("./traffic.js").Sample[]} samples
   */
  update(status, samples) {
    this.element.classList.remove("stale");
    const problemCards = createProblemCards(status);
    this.#problems.hidden = problemCards.length === 0;
    setContent(this.#problems, createElement("div", {}, ...problemCards));
    setContent(this.#summary, createSummary(status));
    setContent(this.#map, createSiteMap(status));
    setContent(this.#links, createLinkTable(status));
    setContent(this.#nodes, createNodeTable(status));
    setContent(this.#throughput, createPlot(samples, ["reads", "writes"], "/s"));
    setContent(this.#latency, createPlot(samples, ["p50", "p99"], " ms"));
  }
}

/** @param {Status} status */
function createSummary({ nodes, peers, partitions, scrub }) {
  const figures = {
    "Nodes up": `${nodes.filter((node) => node.state === "up").length} of ${nodes.length}`,
    "Partitions available": `${partitions.available_count ?? UNKNOWN} of ${partitions.count}`,
    "Replicas moving": partitions.moving_count,
    "Links up": `${peers.filter((peer) => peer.link === "up").length} of ${peers.length}`,
    "Backlog for other sites": formatBytes(partitions.backlog_bytes),
    Release: [...new Set(nodes.flatMap((node) => node.release ?? []))].join(", ") || UNKNOWN,
    "Scrub mismatches": scrub ? scrub.replica_mismatch_count + scrub.index_mismatch_count : UNKNOWN,
  };
  const entries = Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, `${value}`)),
  );
  return createElement("dl", {}, ...entries);
}

/** @param {Status} status */
function createLinkTable(status) {
  return createTable(
    ["Site", "Link", "Nodes", "Lag", "Catch-up"],
    status.peers.map((peer) => [
      peer.site,
      describeLink(status, peer),
      peer.availability === "drained" ? createBadge("drained") : describeDownNodes(peer.down_nodes),
      formatDuration(peer.lag_ms),
      describeCatchUp(peer),
    ]),
  );
}

/**
 * @param {Status} status
 * @param {import("./api.js").PeerStatus} peer
 */
function describeLink(status, peer) {
  if (peer.link === "up" && (peer.stall || peer.outage)) {
    return createBadge("stalled");
  }
  const cuts = listUnheardSites(status, peer).map((site) =>
    createElement("div", {}, createBadge("down", `from ${site} `)),
  );
  return createElement("div", {}, createBadge(peer.link), ...cuts);
}

/** @param {import("./api.js").NodeStatus} node */
function getNodeState(node) {
  const conditions = {
    diverged: node.diverged,
    down: node.state === "down",
    disk_full: node.disk_full,
    recovering: node.recovering,
    relayed: node.relayed_links?.length,
  };
  return Object.entries(conditions).find(([, applies]) => applies)?.[0] ?? node.state;
}

/** @param {number[] | null} nodeIds */
function describeDownNodes(nodeIds) {
  if (nodeIds === null) {
    return UNKNOWN;
  }
  return nodeIds.length === 0
    ? createBadge("up", "all ")
    : createBadge("down", `${formatNodes(nodeIds)} `);
}

/** @param {import("./api.js").PeerStatus} peer */
function describeCatchUp({ site, catch_up: catchUp, sending_catch_up: isSending }) {
  if (catchUp === null) {
    return isSending ? "sending" : UNKNOWN;
  }
  const { state, percent = 0, bytes = 0, remaining_s: seconds, slowest_node: nodeId } = catchUp;
  const parts = [`${state} ${percent}%`, formatBytes(bytes)];
  if (seconds) {
    parts.push(`${formatDuration(1000 * seconds)} left`);
  }
  if (typeof nodeId === "number") {
    parts.push(`waits for node ${nodeId}`);
  }
  const attributes = { max: 100, value: percent, "aria-label": `Catch-up from ${site}` };
  return createElement("div", {}, parts.join(", "), createElement("progress", attributes));
}

/** @param {Status} status */
function createNodeTable({ nodes, coordinator }) {
  return createTable(
    ["Node", "State", "Address", "Zone", "Replicas", "Leaders"],
    nodes.map((node) => [
      `${node.id}${node.id === coordinator ? ", coordinator" : ""}${node.drained ? ", drained" : ""}`,
      createBadge(getNodeState(node)),
      createElement("a", { href: `//${node.endpoint}/console/` }, node.endpoint),
      node.zone,
      `${node.replica_count}`,
      `${node.leader_count ?? UNKNOWN}`,
    ]),
  );
}
