// Nodes serve this module from uPlot's WebJar.
export { default } from "uplot";
