package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRenamesWhileStoppedKeepIdentities(t *testing.T) {
	for _, test := range []struct {
		rules           fileSystem
		setup, commands string
		// sources maps each resulting path to the earlier path of its permanode.
		sources map[string]string
	}{
		{fileSystems[0], "save s1, save s2", "mv s2 s3, mv s1 s2, save s1", map[string]string{"s2": "s1", "s3": "s2"}},
		{fileSystems[0], "save s2, save s3", "mv s2 s1, mv s3 s2, save s3", map[string]string{"s1": "s2", "s2": "s3"}},
		{fileSystems[0], "mkdir done, save clip", "mv clip done/clip, save clip", map[string]string{"done/clip": "clip"}},
		{fileSystems[0], "save cut, save cut.bak", "rm cut.bak, mv cut cut.bak, save cut", map[string]string{"cut": "cut", "cut.bak": "cut.bak"}},
		{exFAT, "save s1, save s2", "mv s2 s3, mv s1 s2, save s1", map[string]string{"s2": "s1", "s3": "s2"}},
		{exFAT, "save s1, save s2, save s3", "mv s3 s4, mv s2 s3, mv s1 s2", map[string]string{"s2": "s1", "s3": "s2", "s4": "s3"}},
		{exFAT, "save l, save r", "mv l x, mv r l, mv x r", map[string]string{"l": "r", "r": "l"}},
		{exFAT, "save cut, save cut.bak", "rm cut.bak, mv cut cut.bak, save cut", map[string]string{"cut": "cut", "cut.bak": "cut.bak"}},
		{exFAT, "mkdir inbox, save inbox/clip", "mv inbox/clip clip, rm inbox", map[string]string{"clip": "inbox/clip"}},
		{exFAT, "mkdir l, mkdir r, save l/1, save r/1", "mv l b, mv r a", map[string]string{"b": "l", "a": "r"}},
	} {
		t.Run(fmt.Sprint(test.rules.name, ":", test.commands), func(t *testing.T) {
			runScriptOn(t, test.rules, nil, func(first, _ *device) {
				first.runCommands(test.setup)
				first.converge()
				before := first.replica.listEntries()
				first.stopEngine()
				first.runCommands(test.commands)
				first.converge()
				for path, source := range test.sources {
					testutil.RequireIdentical(t, path, before[source].Permanode, first.replica.listEntries()[path].Permanode)
				}
			})
		})
	}
}

func TestMovedSubstituteKeepsItsRealNameWithoutInodeNumbers(t *testing.T) {
	runScriptOn(t, exFAT, []string{"done"}, func(first, second *device) {
		second.savePath("notes")
		second.runFor(convergenceDuration)
		first.savePath("NOTES")
		first.converge()
		substitute := localname.FormatSubstitute("notes")
		first.movePath(substitute, "done/"+substitute)
		first.converge()
		testutil.RequireEqual(t, "notes", first.replica.listEntries()["done/notes"].Name)
	})
}

func TestAdditionsDoNotHideAMassDelete(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runScript(t, []string{"old1", "old2", "new1", "new2"}, func(first, _ *device) {
			saveFiles := func(path string) {
				for index := range 60 {
					first.savePath(fmt.Sprint(path, "/", index))
				}
			}
			saveFiles("old1")
			saveFiles("old2")
			first.converge()
			if first.runFor(time.Minute); isStopped {
				first.stopEngine()
			}
			for _, suffix := range []string{"1", "2"} {
				saveFiles("new" + suffix)
				if first.runCommands("rm old" + suffix); !isStopped {
					first.runFor(time.Second)
				}
			}
			first.runFor(time.Second)
			testutil.RequireEqual(t, true, first.engine.GetProgress().HeldDeleteCount >= 60)
		})
	}
}

func TestRotatingFilesAreNoMassDelete(t *testing.T) {
	const retainedCount = 100
	runScript(t, []string{"cache"}, func(first, _ *device) {
		for index := range 700 {
			if first.savePath(fmt.Sprint("cache/", index)); index >= retainedCount {
				first.runCommands(fmt.Sprint("rm cache/", index-retainedCount))
			}
			if index%5 == 0 {
				first.runFor(100 * time.Millisecond)
			}
		}
		first.runFor(time.Second)
		testutil.RequireEqual(t, true, first.isSynced())
	})
}

func TestDeleteOfFilesThatWereJustAddedIsAMassDelete(t *testing.T) {
	runScript(t, []string{"card"}, func(first, _ *device) {
		for index := range 120 {
			first.savePath(fmt.Sprint("card/", index))
		}
		first.runFor(time.Second)
		first.runCommands("rm card, save notes")
		first.runFor(time.Second)
		testutil.RequireEqual(t, 120, first.engine.GetProgress().HeldDeleteCount)
	})
}

func TestDeleteOfReplacedFilesIsNoMassDelete(t *testing.T) {
	for _, isCopied := range []bool{false, true} {
		runScript(t, []string{"a", "b"}, func(first, _ *device) {
			const fileCount = 66
			for index := range fileCount {
				first.runCommands(fmt.Sprintf("save a/%d, save b/%[1]d", index))
			}
			first.converge()
			first.runFor(time.Minute)
			for _, name := range []string{"a", "b"} {
				first.runCommands(fmt.Sprintf("mv %s old, mkdir %[1]s", name))
				for index := range fileCount {
					if isCopied {
						first.copyFile(fmt.Sprint("old/", index), fmt.Sprint(name, "/copy", index))
					} else {
						first.savePath(fmt.Sprint(name, "/", index))
					}
				}
				first.runFor(time.Second)
				first.runCommands("rm old")
				first.runFor(time.Second)
			}
			testutil.RequireEqual(t, true, first.isSynced())
		})
	}
}

func TestFileThatIsMovedToAnIgnoredFormerPathOutlastsTheRule(t *testing.T) {
	for setup, rules := range map[string]fileSystem{"save c": fileSystems[0], "mkdir c/empty, save c/file": fileSystems[0], "mkdir c, save c/file": exFAT} {
		runScriptOn(t, rules, nil, func(first, second *device) {
			first.runCommands(setup)
			first.converge()
			expected := first.describeFiles()
			first.runCommands("mv c a")
			first.converge()
			first.toggleRules()
			first.runFor(convergenceDuration)
			first.runCommands("mv a c")
			first.sendChanges(second)
			first.converge()
			testutil.RequireEqual(t, expected, second.describeFiles())
		})
	}
}

func TestEarlierBytesThatAreSavedUnderAnIgnoredNameOutlastTheRule(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("c")
		first.converge()
		first.runCommands("mv c a")
		first.converge()
		first.toggleRules()
		first.runFor(convergenceDuration)
		first.copyFile("a", "c")
		first.runFor(convergenceDuration)
		first.savePath("later")
		first.runFor(convergenceDuration)
		expected := first.describeFiles()
		first.converge()
		testutil.RequireEqual(t, expected, second.describeFiles())
	})
}

func TestRenameOverAnIgnoredFileIsPublishedOnceTheRuleEnds(t *testing.T) {
	for variant := range 4 {
		runScript(t, nil, func(first, second *device) {
			first.runCommands("save a, save c")
			first.converge()
			first.toggleRules()
			if first.runFor(time.Second); variant&1 != 0 {
				first.stopEngine()
			}
			if first.runCommands("rm c, mv a c"); variant&2 != 0 {
				first.runFor(time.Second)
			}
			expected := first.describeFiles()
			first.converge()
			testutil.RequireIdentical(t, fmt.Sprint("variant ", variant), expected, second.describeFiles())
		})
	}
}

func TestSaveWithABackupKeepsItsIdentityAfterItsTemporaryFileWasPublished(t *testing.T) {
	for _, test := range []struct {
		files, commands string
		delay           time.Duration
		expectedPath    string
	}{
		{"save x.new", "mv x x.bak, mv x.new x", 0, "x"},
		{"save x.new, save x.bak", "rm x.bak, mv x x.bak, mv x.new x", 0, "x"},
		{"save temporary", "mv x old-x, mv temporary x", 0, "x"},
		{"save x.new", "mv x x.bak, mv x.new x", 2 * time.Minute, "x.bak"},
		{"save draft", "mv x x.bak, mv draft x", 0, "x.bak"},
		{"save x.new", "mv x other, mv x.new x", 0, "other"},
		{"save x.bak", "mv x spare, mv x.bak x, mv spare x.bak", 0, "x.bak"},
	} {
		for _, isStopped := range []bool{false, true} {
			t.Run(fmt.Sprint(test, isStopped), func(t *testing.T) {
				runScript(t, nil, func(first, second *device) {
					first.publishCommands("save x, save draft", test.files)
					permanode := first.replica.listEntries()["x"].Permanode
					if first.runFor(test.delay); isStopped {
						first.stopEngine()
					}
					first.runCommands(test.commands)
					expected := first.describeFiles()
					first.converge()
					testutil.RequireEqual(t, expected, second.describeFiles())
					testutil.RequireEqual(t, permanode, first.replica.listEntries()[test.expectedPath].Permanode)
				})
			})
		}
	}
}

func TestSlowSaveMayReuseItsTemporaryFile(t *testing.T) {
	runScript(t, nil, func(first, _ *device) {
		first.publishCommands("save x.blend", "save x.blend@", "save x.blend@")
		permanode := first.replica.listEntries()["x.blend"].Permanode
		first.publishCommands("mv x.blend x.blend1, mv x.blend@ x.blend")
		testutil.RequireEqual(t, permanode, first.replica.listEntries()["x.blend"].Permanode)
	})
}

func TestEditedDraftKeepsItsIdentityAlthoughItsNameExtendsTheRealOne(t *testing.T) {
	for name, age := range map[string]time.Duration{"cut.proj.v2": 0, "cut.proj2": 0, "cut.proj.new": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScript(t, nil, func(first, _ *device) {
				first.publishCommands("save cut.proj", "save "+name)
				first.runFor(age)
				first.publishCommands("save " + name)
				permanode := first.replica.listEntries()[name].Permanode
				first.publishCommands("mv cut.proj cut.proj.old, mv " + name + " cut.proj")
				testutil.RequireEqual(t, permanode, first.replica.listEntries()["cut.proj"].Permanode)
			})
		})
	}
}

func TestSlowSaveIsRecognizedByTheExtensionsOfItsFiles(t *testing.T) {
	for _, names := range [][2]string{{"cut.new", "cut.proj1"}, {"temporary", "cut.bak"}} {
		runScript(t, nil, func(first, _ *device) {
			first.publishCommands("save cut.proj", "save "+names[0])
			permanode := first.replica.listEntries()["cut.proj"].Permanode
			first.publishCommands("mv cut.proj " + names[1] + ", mv " + names[0] + " cut.proj")
			testutil.RequireEqual(t, permanode, first.replica.listEntries()["cut.proj"].Permanode)
		})
	}
}
