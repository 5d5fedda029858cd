// Throughput and latency, derived from the counters in successive overviews.

import { formatMeasurement, getElement, setText } from "./page.js";

const HISTORY_MS = 120_000;
/** Rates and quantiles cover this much time. */
const WINDOW_MS = 5_000;
const CHART_HEIGHT = 100;

let samples = [];

export function updateCharts(overview) {
  const entryCount = overview.status.entry_count;
  const timeMs = performance.now();
  const latencyCounts = overview.validators.map((report) => report.commit_latency_counts);
  samples = samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_MS);
  const earlier = samples.findLast((sample) => timeMs - sample.timeMs >= WINDOW_MS) ?? samples[0];
  const sample = { timeMs, entryCount, latencyCounts };
  // After a gap in the samples, their difference says nothing about the present.
  if (earlier && timeMs - earlier.timeMs <= 2 * WINDOW_MS) {
    sample.throughput = (Math.max(0, entryCount - earlier.entryCount) * 1000) / (timeMs - earlier.timeMs);
    const counts = sumIncreases(earlier.latencyCounts, latencyCounts);
    sample.p50 = estimateQuantile(counts, overview.commit_latency_bounds_ms, 0.5);
    sample.p99 = estimateQuantile(counts, overview.commit_latency_bounds_ms, 0.99);
  }
  samples.push(sample);
  const figures = { throughput: sample.throughput, "latency-p50": sample.p50, "latency-p99": sample.p99 };
  for (const [id, value] of Object.entries(figures)) {
    setText(id, value === undefined ? "–" : formatMeasurement(value));
  }
  drawChart("throughput-chart", { throughput: "" });
  drawChart("latency-chart", { p99: "secondary", p50: "" });
}

/** Adds up the histograms' growth, except that of a validator that restarted or did not answer. */
function sumIncreases(earlierHistograms, histograms) {
  const sums = [];
  histograms.forEach((counts, validator) => {
    const increases = counts.map((count, bucket) => count - earlierHistograms[validator]?.[bucket]);
    if (increases.every((increase) => increase >= 0)) {
      increases.forEach((increase, bucket) => (sums[bucket] = (sums[bucket] ?? 0) + increase));
    }
  });
  return sums;
}

/** Interpolates within a bucket. `counts` are cumulative, and the last one has no upper bound. */
function estimateQuantile(counts, bounds, quantile) {
  const rank = quantile * counts.at(-1);
  if (!(rank > 0)) return undefined;
  const bucket = counts.findIndex((count) => count >= rank);
  if (bucket >= bounds.length) return bounds.at(-1);
  const [lowerBound, lowerCount] = [bounds[bucket - 1] ?? 0, counts[bucket - 1] ?? 0];
  return lowerBound + ((bounds[bucket] - lowerBound) * (rank - lowerCount)) / (counts[bucket] - lowerCount);
}

/** `series` maps a field of the samples to the class of its line. */
function drawChart(id, series) {
  const chart = getElement(id);
  const startMs = samples[0].timeMs;
  const values = Object.keys(series).flatMap((field) => samples.map((sample) => sample[field] ?? 0));
  const maximum = 1.1 * Math.max(1, ...values);
  chart.setAttribute("viewBox", `0 0 ${Math.max(10_000, samples.at(-1).timeMs - startMs)} ${CHART_HEIGHT}`);
  chart.setAttribute("preserveAspectRatio", "none");
  const createPath = (className, commands) => {
    const path = document.createElementNS(chart.namespaceURI, "path");
    path.setAttribute("class", className);
    path.setAttribute("d", commands);
    return path;
  };
  const paths = Object.entries(series).flatMap(([field, className]) => {
    const points = samples
      .filter((sample) => sample[field] !== undefined)
      .map((sample) => [sample.timeMs - startMs, CHART_HEIGHT * (1 - sample[field] / maximum)]);
    if (points.length === 0) return [];
    const line = `M${points.join("L")}`;
    return [createPath(`area ${className}`, `${line}V${CHART_HEIGHT}H${points[0][0]}Z`), createPath(className, line)];
  });
  chart.replaceChildren(...paths);
}
