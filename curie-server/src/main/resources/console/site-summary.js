/** The header's summary of the site and its links. */

import { createElement } from "./dom.js";
import { createBadge } from "./format.js";

/**
 * Shows "healthy" only if neither this site nor another has a problem.
 * @param {import("./api.js").Status} status
 */
export function createSiteSummary({ site, state, peers, awaiting_first_sync: isClosed }) {
  const activePeers = peers.filter(({ link }) => link !== "retired" && link !== "unknown");
  const isCutOff = activePeers.length > 0 && activePeers.every(({ link }) => link === "down");
  const problems = [
    ...(state === "healthy" ? [] : [createBadge(state)]),
    ...(isClosed ? [createBadge("awaiting_first_sync")] : []),
    ...(isCutOff ? [createBadge("cut_off")] : activePeers.flatMap(listPeerProblems)),
  ];
  return createElement(
    "span",
    {},
    site,
    ...(problems.length > 0 ? problems : [createBadge(state)]),
  );
}

/** @param {import("./api.js").PeerStatus} peer */
function listPeerProblems({ site, link, down_nodes: downNodes, catch_up: catchUp }) {
  if (link !== "up") {
    return [createBadge(link, `link to ${site} `)];
  }
  return [
    ...(downNodes?.length ? [createBadge("degraded", `${site} `)] : []),
    ...(catchUp ? [createBadge("catching_up")] : []),
  ];
}
