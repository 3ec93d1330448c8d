// Plots the polled samples over time.

import { html, svg } from './dom.js';
import { sampleWindowMs } from './state.js';

const minAxisLimit = 1000;

/** Returns the least of 1, 2, 5 and 10 times a power of ten that is at least maxValue. */
function computeAxisLimit(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= maxValue);
}

/** Each of series has a label and getValue(sample). samples is not empty. */
export function renderPlot(samples, series, formatValue) {
  const latest = samples.at(-1);
  const peak = Math.max(...series.flatMap(({ getValue }) => samples.map(getValue)));
  const limit = computeAxisLimit(Math.max(minAxisLimit, peak));
  // The time axis grows in steps of a quarter of the window, so that a new page does not show a nearly empty plot.
  const stepMs = sampleWindowMs / 4;
  const spanMs = Math.max(1, Math.ceil((latest.time - samples[0].time) / stepMs)) * stepMs;
  const computeX = (sample) => 100 - (100 * (latest.time - sample.time)) / spanMs;
  const renderSeries = ({ getValue }, index) => {
    const points = samples.map((sample) => `${computeX(sample)},${100 - (100 * getValue(sample)) / limit}`).join(' ');
    return svg.g({ class: `series-${index}` }, svg.polygon({ points: `${computeX(samples[0])},100 ${points} 100,100` }), svg.polyline({ points }));
  };
  const description = `${series.map(({ label }) => label).join(' and ')} over ${spanMs / 1000} seconds, with a peak of ${formatValue(peak)}`;
  return html.figure(
    { class: 'plot' },
    html.figcaption(series.map(({ label, getValue }, index) => html.span({ class: `legend series-${index}` }, label, html.strong(formatValue(getValue(latest)))))),
    html.div({ class: 'y-axis', 'aria-hidden': 'true' }, [limit, limit / 2, 0].map((value) => html.span(formatValue(value)))),
    svg.svg(
      { viewBox: '0 0 100 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': description },
      svg.path({ d: 'M0 0h100M0 50h100M0 100h100' }),
      series.map(renderSeries),
    ),
    html.div({ class: 'x-axis', 'aria-hidden': 'true' }, html.span(`${spanMs / 1000} s ago`), html.span('now')),
  );
}

/** Each of bars has a label and a value. */
export function renderBars(bars, formatValue) {
  const max = Math.max(1, ...bars.map((bar) => bar.value));
  return html.div(
    { class: 'bars' },
    bars.map(({ label, value }) => [html.span(label), html.progress({ value, max, 'aria-hidden': 'true' }), html.strong(formatValue(value))]),
  );
}
