/** Draws this site in the center, and its link to each other site. */

import { createSvgElement } from "./dom.js";
import { formatDuration, formatState, getStateClass } from "./format.js";

const RADIUS_X = 230;
const RADIUS_Y = 170;
const CHARACTER_WIDTH = 8;

/** @param {import("./api.js").Status} status */
export function createSiteMap(status) {
  const peers = status.peers.map((peer, index) => {
    const angle = (2 * Math.PI * (index + 0.5)) / status.peers.length - Math.PI / 2;
    const x = Math.round(RADIUS_X * Math.cos(angle));
    const y = Math.round(RADIUS_Y * Math.sin(angle));
    const lag = formatDuration(peer.lag_ms);
    const state = peer.link === "up" && (peer.stall || peer.outage) ? "stalled" : peer.link;
    return createSvgElement(
      "g",
      { class: getStateClass(state) },
      createSvgElement("line", { x2: x, y2: y }),
      createSvgElement(
        "text",
        { x: x / 2, y: y / 2 },
        state === "up" ? lag : `${formatState(state)}, ${lag}`,
      ),
      createSvgElement(
        "g",
        peer.down_nodes?.length ? { class: "warning" } : {},
        ...createSiteBox(peer.site, x, y),
      ),
    );
  });
  return createSvgElement(
    "svg",
    {
      class: "map",
      viewBox: "-290 -195 580 390",
      role: "img",
      "aria-label": `The links of ${status.site}, as listed in the table of links`,
    },
    ...peers,
    createSvgElement("g", { class: "accent" }, ...createSiteBox(status.site, 0, 0)),
  );
}

/**
 * @param {string} name
 * @param {number} x
 * @param {number} y
 */
function createSiteBox(name, x, y) {
  const width = 36 + CHARACTER_WIDTH * name.length;
  return [
    createSvgElement("rect", { x: x - width / 2, y: y - 18, width, height: 36, rx: 18 }),
    createSvgElement("text", { x, y }, name),
  ];
}
