# The store's load script with all its faults

**Problem.** A model tester's script runs four peers on loop devices, with kills, power cuts, pauses, full disks, I/O errors, a removed or damaged index,
and bit rot on one peer. With all faults it passed 10 of 20 seeds. Those runs were not kept, and a seed does not fix the timing, so each kind was reproduced anew.

| Failure | Cause |
| --- | --- |
| A panic after a damaged index | [The product](bug-damaged-index-manifest-panics.md) |
| "An index rebuild changed" the incomplete count | The script. The rebuild logged a record that the script had damaged, and the paused peer could not repair it. |
| Lost versions | The script, which uses `min_copies = 1`. With mostly bit rot, 2 of 3 runs lost a version. Each absent blob was one whose last copy the script had damaged. |
| Exit code 2 | Once the script polled a peer that was reopening to rebuild its index. Once a rebuild took 30 s on the overloaded machine. |
| One old version unrepaired, on the damaged peer only | Not proven. Presumably the others had evicted it, and had the damaged blob only for another version. A repair looks for whole trees. |
| `verify` counted one damaged blob, in a run with I/O errors and no bit rot | Not proven. Presumably a read-only start met the injected errors. Every version was readable. |

**A variant** damages only blobs that another peer has, while no request frees anything. It gives the damaged peer one further rebuild before the strict one,
saves a version again if the script damaged its only whole copy, and repeats the final checks if a peer reopens. A model reviewer judged it less strict under bit rot,
so it does not replace the original.

| Script, all faults | Seeds | Passed |
| --- | --- | --- |
| Original, before the fixes | 8201 to 8209, 8238 | 9 of 10 |
| Variant without its last two changes | 9301 to 9320 | 18 of 20 |
| Variant, with the fix of the panic | 9401 to 9420 | 20 of 20. No run needed its last two changes, so those are untested. |
