# A delete directly after an install was undone

The folder reads a file's stat signature after installing it. If a program had deleted or renamed it by then, the error left the install in doubt, and the doubt wrote the file again.
The install's own success is certain, so the folder now records the staged signature and scans the name. `TestChangeDirectlyAfterAnInstallAppliesToTheNewVersion` makes the change inside that stat.
