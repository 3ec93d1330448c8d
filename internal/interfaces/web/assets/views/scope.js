// The notice of the views that span all projects. The peer omits a project that cannot answer.

import { renderNotice } from '../components.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const omissionReasons = { catching_up: 'Still catching up', upgrade_required: 'In need of a newer pmesh', '': 'Not on this device' };
const maxNamedProjects = 10;

function listOmissions() {
  return Object.entries(omissionReasons).flatMap(([projectState, reason]) => {
    const names = state.projects.filter((project) => project.state === projectState).map((project) => project.name);
    const others = names.length > maxNamedProjects ? ` and ${names.length - maxNamedProjects} more` : '';
    return names.length > 0 ? `${reason}, and so not included: ${names.slice(0, maxNamedProjects).join(', ')}${others}.` : [];
  });
}

export function renderOmittedProjects() {
  return createRegion({ isQuiet: true, load: listOmissions, render: (omissions) => omissions.map((omission) => renderNotice('info', omission)) });
}
