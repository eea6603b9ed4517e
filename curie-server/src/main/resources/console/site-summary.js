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
  // A site that this one cannot reach either has a badge of its own.
  const linkedSites = activePeers.filter(({ link }) => link === "up").map((peer) => peer.site);
  const hasOtherCut = activePeers.some((peer) =>
    peer.silent_sites?.some((other) => linkedSites.includes(other)),
  );
  const problems = [
    ...(state === "healthy" ? [] : [createBadge(state)]),
    ...(isClosed ? [createBadge("awaiting_first_sync")] : []),
    ...(isCutOff ? [createBadge("cut_off")] : activePeers.flatMap(listPeerProblems)),
    ...(hasOtherCut ? [createBadge("down", "link between other sites ")] : []),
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
