# Warning of a device that replaces many files

Ransomware rewrote 3,000 files of a folder. All folders had them in seconds, and nothing warned, although `device revert` could undo it.

| Option | Verdict |
| --- | --- |
| Hold the edits on the author, like a mass delete | Rejected on paper: it stops every new render, and malware on that device can confirm. |
| Scan the last day's claims for each `status` | It would survive a restart, but its cost grows with the traffic, and the page polls it. |
| Judge the bytes, as by their entropy | Followers lack them, and footage is already incompressible. |
| Count each author's edits as their claims are applied | Chosen. A claim is read only once its author has touched 500 files, and `status` examines a sample of 64. |

The sample also ends the warning: it counts only files that still list that author's version, with bytes that they never had before. So a revert, a restore, `touch` and `chmod -R` need no rule of their own.

A restart forgets the warning, and a program that stays below 500 files in ten minutes raises none. Ransomware that writes new files and deletes the originals meets the folder's guard for mass deletes instead.
