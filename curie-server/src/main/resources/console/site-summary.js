/** The header's summary of the site and its links. */

import { createElement } from "./dom.js";
import { createBadge } from "./format.js";
import { isUnreachable, listUnheardSites } from "./problems.js";

/**
 * Shows "healthy" only if neither this site nor another has a problem.
 * @param {import("./api.js").Status} status
 */
export function createSiteSummary(status) {
  const { site, state, peers, awaiting_first_sync: isClosed } = status;
  const activePeers = peers.filter(({ link }) => link !== "retired" && link !== "unknown");
  const isCutOff = activePeers.length > 0 && activePeers.every(({ link }) => link === "down");
  // A site that this one cannot reach either has a badge of its own.
  const otherCuts = new Set(
    activePeers.flatMap((peer) =>
      listUnheardSites(status, peer).map((other) => [peer.site, other].sort().join(" and ")),
    ),
  );
  const problems = [
    ...(state === "healthy" ? [] : [createBadge(state)]),
    ...(status.availability === "drained" ? [createBadge("drained")] : []),
    ...(isClosed ? [createBadge("awaiting_first_sync")] : []),
    ...(isCutOff
      ? [createBadge("cut_off")]
      : activePeers.flatMap((peer) => listPeerProblems(status, peer))),
    ...[...otherCuts].map((sites) => createBadge("down", `link between ${sites} `)),
  ];
  return createElement(
    "span",
    {},
    site,
    ...(problems.length > 0 ? problems : [createBadge(state)]),
  );
}

/**
 * @param {import("./api.js").Status} status
 * @param {import("./api.js").PeerStatus} peer
 */
function listPeerProblems(status, peer) {
  const { site, link, stall, outage, down_nodes: downNodes, catch_up: catchUp } = peer;
  if (isUnreachable(status, peer)) {
    return [createBadge("unreachable", `${site} `)];
  }
  if (link !== "up") {
    return [createBadge(link, `link to ${site} `)];
  }
  if (stall || outage) {
    return [createBadge("stalled", `${site} `)];
  }
  return [
    ...(downNodes?.length ? [createBadge("degraded", `${site} `)] : []),
    ...(catchUp ? [createBadge("catching_up")] : []),
  ];
}
