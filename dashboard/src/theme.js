import { byId } from "./dom.js";

const prefersDark = matchMedia("(prefers-color-scheme: dark)");

/**
 * Follows the system, unless the user has switched away from it.
 * @param {() => void} repaint
 */
export function watchTheme(repaint) {
  const apply = () => {
    document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
    repaint();
  };
  byId("theme").onclick = () => {
    const [usual, other] = prefersDark.matches ? ["dark", "light"] : ["light", "dark"];
    if ((localStorage.getItem("theme") ?? usual) === usual) localStorage.setItem("theme", other);
    else localStorage.removeItem("theme");
    apply();
  };
  prefersDark.onchange = apply;
  apply();
}
