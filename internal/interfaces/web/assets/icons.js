import { svg } from './dom.js';

const circle = 'M3 12a9 9 0 1 0 18 0 9 9 0 1 0-18 0';
const outlines = {
  activity: 'M3 12h4l3-7 4 14 3-7h4',
  audio: 'M4 10v4M8 7v10M12 4v16M16 8v8M20 11v2',
  back: 'M14 6l-6 6 6 6',
  check: `${circle}M8 12.5l3 3 5-6`,
  close: 'M6 6l12 12M18 6 6 18',
  conflict: 'M12 21v-7L6 8V3M12 14l6-6V3M3 6l3-3 3 3M15 6l3-3 3 3',
  device: 'M5 5h14v11H5zM2 19h20',
  directory: 'M3 5h6l2 3h10v11H3z',
  download: 'M12 4v11M7 11l5 5 5-5M4 20h16',
  edit: 'M4 20l1-5L16 4l4 4L9 19zM14 6l4 4',
  file: 'M6 3h8l5 5v13H6zM14 3v5h5',
  health: 'M12 3l8 3v6c0 4-3 7.5-8 9-5-1.5-8-5-8-9V6zM9 12h6M12 9v6',
  image: 'M3 5h18v14H3zM3 17l6-6 5 5 3-3 4 4M16 9h.01',
  eye: 'M2 12c5-9 15-9 20 0-5 9-15 9-20 0M9.5 12a2.5 2.5 0 1 0 5 0 2.5 2.5 0 1 0-5 0',
  info: `${circle}M12 11v5M12 8h.01`,
  move: 'M3 5h6l2 3h10v11H3zM9 13.5h6M13 11l2.5 2.5L13 16',
  pin: 'M9 4h6l-1 6 4 4H6l4-4zM12 14v7',
  plus: 'M12 5v14M5 12h14',
  pool: 'M4 6a8 3 0 1 0 16 0A8 3 0 1 0 4 6v12a8 3 0 0 0 16 0V6M4 12a8 3 0 0 0 16 0',
  projects: 'M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h6v6h-6z',
  restore: 'M8 5 4 9l4 4M4 9h11a5 5 0 0 1 0 10h-5',
  search: 'M4 10.5a6.5 6.5 0 1 0 13 0 6.5 6.5 0 1 0-13 0M15.5 15.5 20 20',
  sort: 'M12 19V5M7 10l5-5 5 5',
  space: 'M12 3a9 9 0 1 0 9 9h-9zM16 3.5V8h4.5A9 9 0 0 0 16 3.5z',
  tag: 'M4 4h8l8 8-8 8-8-8zM8.5 8.5h.01',
  text: 'M6 3h8l5 5v13H6zM9 12h7M9 16h7',
  trash: 'M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13',
  upload: 'M12 16V5M7 9l5-5 5 5M4 20h16',
  video: 'M3 5h18v14H3zM10 9l5 3-5 3z',
  warning: 'M12 4 2.5 20h19zM12 10v4M12 17h.01',
};

export function renderIcon(name) {
  return svg.svg({ class: `icon icon-${name}`, viewBox: '0 0 24 24', 'aria-hidden': 'true' }, svg.path({ d: outlines[name] }));
}
