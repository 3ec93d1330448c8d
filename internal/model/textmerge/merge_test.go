package textmerge

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type mergeCase struct {
	name                string
	format              Format
	base, first, second string
	// expected is the result, or a part of the error's text.
	expected string
}

const aleHeading = "Heading\nFIELD_DELIM\tTABS\nFPS\t24\n\nColumn\n"

const (
	scheduleTable = "scene,set,pages\nDay 1,,\n11,hall,1\nDay 2,,\n21,kitchen,1\n"
	shotTable     = "scene,shot,size\n1,A,wide\n,B,medium\n2,A,aerial\n"
)

var cleanCases = []mergeCase{
	{"distant lines", FormatLines, "a\nb\nc\nd\n", "é\nb\nc\nd\n", "a\nb\nc\n🎬\n", "é\nb\nc\n🎬\n"},
	{"neighboring lines", FormatLines, "a\nb\nc\n", "A\nb\nc\n", "a\nB\nc\n", "A\nB\nc\n"},
	{"insertion before an edit", FormatLines, "a\nb\n", "a\nB\n", "a\nx\nb\n", "a\nx\nB\n"},
	{"deletion beside an edit", FormatLines, "a\nb\nc\n", "a\nc\n", "a\nb\nC\n", "a\nC\n"},
	{"append after an edit of the last line", FormatLines, "a\nb\n", "a\nB\n", "a\nb\nc\n", "a\nB\nc\n"},
	{"equal edit beside another", FormatLines, "one 1\ntwo 2\nsix 6\n", "one A\ntwo B\nsix 6\n", "one 1\ntwo B\nsix C\n", "one A\ntwo B\nsix C\n"},
	{"equal deletion among equal lines", FormatLines, "a\nb\nx\nx\nc\nd\n", "A\nb\nx\nc\nd\n", "a\nb\nx\nc\nD\n", "A\nb\nx\nc\nD\n"},
	{"appended rows", FormatTable, "id,v\n1,a\n", "id,v\n1,a\n2,b\n3,c\n", "id,v\n1,a\n3,c\n4,d\n", "id,v\n1,a\n2,b\n3,c\n4,d\n"},
	{"equal row after an edited one", FormatTable, "id,v\n1,a\n", "id,v\n1,x\n2,b\n", "id,v\n1,a\n2,b\n3,c\n", "id,v\n1,x\n2,b\n3,c\n"},
	{"row among edited rows", FormatTable, "id,v\n1,\n3,\n", "id,v\n1,ok\n3,ok\n", "id,v\n1,\n2,\n3,\n", "id,v\n1,ok\n2,\n3,ok\n"},
	{"semicolons", FormatTable, "1,5;a\n1,6;b\n", "1,5;a\n1,6;b\n1,7;c, d\n", "1,5;a\n1,6;b\n2;e\n", "1,5;a\n1,6;b\n1,7;c, d\n2;e\n"},
	{"quoted line breaks", FormatTable, "id,v\n1,\"a\nb\"\n2,c\n", "id,v\n1,\"a\n\"\"B\"\"\"\n2,c\n", "id,v\n1,\"a\nb\"\n2,C\n", "id,v\n1,\"a\n\"\"B\"\"\"\n2,C\n"},
	{"rewritten quoting", FormatTable, "\"id\",\"v\"\n1,\"a\"\n2,\"b\"\n", "id,v\n1,A\n2,b\n", "\"id\",\"v\"\n1,\"a\"\n2,\"B\"\n", "id,v\n1,A\n2,\"B\"\n"},
	{"inch signs", FormatTable, "id;v\n1;7\" monitor\n2;b\n", "id;v\n1;9\" monitor\n2;b\n", "id;v\n1;7\" monitor\n2;5\"\n", "id;v\n1;9\" monitor\n2;5\"\n"},
	{"renamed column and an edit in another", FormatTable, "id,note,lens\n1,dark,35\n2,soft,50\n", "id,remark,lens\n1,dark,85\n2,soft,50\n", "id,note,lens\n1,dark,35\n2,soft,50\n3,ok,24\n", "id,remark,lens\n1,dark,85\n2,soft,50\n3,ok,24\n"},
	{"renamed column and a deleted row", FormatTable, "id,note\n1,dark\n2,soft\n3,ok\n", "id,remark\n1,dark\n3,ok\n", "id,note\n1,dark\n2,soft\n3,ok\n4,new\n", "id,remark\n1,dark\n3,ok\n4,new\n"},
	{"renamed column and rows with one first field", FormatTable, "scene,take,note,lens\n1,1,dark,35\n1,2,soft,50\n2,1,ok,24\n", "scene,take,remark,lens\n1,2,soft,85\n2,1,ok,24\n", "scene,take,note,lens\n1,1,dark,35\n1,2,soft,50\n2,1,ok,24\n3,1,new,18\n", "scene,take,remark,lens\n1,2,soft,85\n2,1,ok,24\n3,1,new,18\n"},
	{"two edits of a column without a header", FormatTable, "A1,dark\nA2,soft\nA3,ok\n", "A1,good\nA2,hard\nA3,ok\n", "A1,dark\nA2,soft\nA3,ok\nA4,new\n", "A1,good\nA2,hard\nA3,ok\nA4,new\n"},
	{"two edits among repeated values", FormatTable, "name,paid\na,maybe\nb,no\nc,no\n", "name,paid\na,yes\nb,yes\nc,no\n", "name,paid\na,maybe\nb,no\nc,no\nd,no\n", "name,paid\na,yes\nb,yes\nc,no\nd,no\n"},
	{"edit of a unique value below a repeated one", FormatTable, "name,paid\na,no\nb,soon\nc,no\nd,no\n", "name,paid\na,no\nb,half\nc,yes\nd,no\n", "name,paid\na,no\nb,soon\nc,no\nd,no\ne,no\n", "name,paid\na,no\nb,half\nc,yes\nd,no\ne,no\n"},
	{"two edits among unique values", FormatTable, "name,role\na,camera\nb,sound\nc,light\n", "name,role\na,grip\nb,edit\nc,light\n", "name,role\na,camera\nb,sound\nc,light\nd,cook\n", "name,role\na,grip\nb,edit\nc,light\nd,cook\n"},
	{"renamed column below a wide title", FormatTable, "crew,may\nname,paid\na,no\nb,no\n", "crew,may\nname,settled\na,no\nb,no\n", "crew,may\nname,paid\na,no\nb,no\nc,yes\n", "crew,may\nname,settled\na,no\nb,no\nc,yes\n"},
	{"rows under one heading", FormatTable, scheduleTable, scheduleTable + "22,yard,2\n", scheduleTable + "23,pier,1\n", scheduleTable + "22,yard,2\n23,pier,1\n"},
	{"row under an edited heading", FormatTable, scheduleTable, strings.Replace(scheduleTable, "Day 2", "Day 2 (rain)", 1), scheduleTable + "23,pier,1\n", strings.Replace(scheduleTable, "Day 2", "Day 2 (rain)", 1) + "23,pier,1\n"},
	{"groups with empty first fields", FormatTable, shotTable, shotTable + "3,A,wide\n,B,close\n", shotTable + ",B,pan\n4,A,wide\n,B,insert\n", shotTable + ",B,pan\n3,A,wide\n,B,close\n4,A,wide\n,B,insert\n"},
	{"mark in an empty first field", FormatTable, "done,task\n,rent a van\n", "done,task\nx,rent a van\n", "done,task\n,rent a van\n,buy tape\n", "done,task\nx,rent a van\n,buy tape\n"},
	{"rows that are not filled in", FormatTable, "id,v,w\n1,,\n2,a,b\n", "id,v,w\n1,,\n2,a,b\n3,,\n", "id,v,w\n1,,\n2,a,b\n4,c,d\n", "id,v,w\n1,,\n2,a,b\n3,,\n4,c,d\n"},
	{"two first rows without a header", FormatTable, "3,c\n", "1,a\n3,c\n", "2,b\n3,c\n", "1,a\n2,b\n3,c\n"},
	{"rows above a remark in an unnamed column", FormatTable, "name,role,\nEd,edit,late\n", "name,role,\nCy,light,\nEd,edit,late\n", "name,role,\nDi,cook,\nEd,edit,late\n", "name,role,\nCy,light,\nDi,cook,\nEd,edit,late\n"},
	{"deleted first row without a header", FormatTable, "1,2\n2,1\n", "2,1\n", "1,2\n2,1\n3,1\n", "2,1\n3,1\n"},
	{"first column that repeats", FormatTable, "s,t\n1,a\n1,b\n", "s,t\n1,a\n1,b\n2,a\n", "s,t\n1,a\n1,b\n2,b\n", "s,t\n1,a\n1,b\n2,a\n2,b\n"},
	{"neighboring paragraphs", FormatLines, "a\n\nb\n\nc\n", "A\n\nb\n\nC\n", "a\n\nB\n\nc\n", "A\n\nB\n\nC\n"},
	{"repeated lines under different headings", FormatLines, "a\nto do\nb\nto do\n", "a\nshot\nb\nto do\n", "a\nto do\nb\nshot\n", "a\nshot\nb\nshot\n"},
	{"neighboring speeches", FormatLines, "ANN\na\n\nBO\nb\n\nANN\nc\n", "ANN\na\n\nBO\nB\n\nANN\nc\n", "ANN\na\n\nBO\nb\n\nANN\nC\n", "ANN\na\n\nBO\nB\n\nANN\nC\n"},
	{"marks that change columns", FormatTable, "id,a,b\n1,x,\n2,x,\n3,x,\n", "id,a,b\n1,,x\n2,,x\n3,x,\n", "id,a,b\n1,x,\n2,x,\n3,,x\n", "id,a,b\n1,,x\n2,,x\n3,,x\n"},
	{"edited title", FormatTable, "Shots,\nid,v\n1,a\n", "Takes,\nid,v\n1,a\n", "Shots,\nid,v\n1,a\n2,b\n", "Takes,\nid,v\n1,a\n2,b\n"},
	{"sort and appended row", FormatTable, "id,v\n2,b\n1,a\n", "id,v\n1,a\n2,b\n", "id,v\n2,b\n1,a\n3,c\n", "id,v\n1,a\n2,b\n3,c\n"},
	{
		"ALE", FormatALE, aleHeading + "Name\tTape\tNote\n\nData\nA\t1\t\"x\n",
		aleHeading + "Name\tTape\tNote\n\nData\nA\t1\t\"x\nB\t1\t\"y\n", aleHeading + "Name\tTape\tNote\n\nData\nA\t2\t\"x\nC\t1\t\n",
		aleHeading + "Name\tTape\tNote\n\nData\nA\t2\t\"x\nB\t1\t\"y\nC\t1\t\n",
	},
}

var conflictCases = []mergeCase{
	{"one line", FormatLines, "a\nb\n", "a\nx\n", "a\ny\n", "line 2"},
	{"edit of a deleted line", FormatLines, "a\nb\nc\n", "a\nc\n", "a\nB\nc\n", "line 2"},
	{"insertion into a deleted block", FormatLines, "a\nb\nc\nd\n", "a\nd\n", "a\nb\nx\nc\nd\n", "line 3"},
	{"insertions at one index", FormatLines, "a\nb\n", "a\nx\nb\n", "a\ny\nb\n", "line 2"},
	{"one addition that would appear twice", FormatLines, "a\nb\n", "A\nx\nb\n", "a\nx\nb\n", "line 2"},
	{"one deletion that would apply twice", FormatLines, "a\nx\nx\nb\n", "A\nx\nb\n", "a\nx\nb\n", "line 3"},
	{"edit of a line whose twin was inserted", FormatLines, "a\nANN\nhi\n", "a\nANN\nwait\nANN\nhi\n", "a\nBO\nhi\n", "line 3"},
	{"move and deletion", FormatLines, "a\nb\nc\nd\n", "b\nc\nd\na\n", "b\nc\nd\n", "moves line 1"},
	{"two moves", FormatLines, "a\nb\nc\nd\ne\nf\n", "b\nc\nd\na\ne\nf\n", "b\nc\nd\ne\nf\na\n", "moves line 1"},
	{"two lines of one record", FormatTable, "id,v\n1,\"a\nb\nc\"\n", "id,v\n1,\"A\nb\nc\"\n", "id,v\n1,\"a\nb\nC\"\n", "line 2"},
	{"new column and new row", FormatTable, "id,v\n1,a\n", "id,v,w\n1,a,b\n", "id,v\n1,a\n2,c\n", "columns differ"},
	{"swapped columns and new row", FormatTable, "id,v,w\n1,a,b\n", "id,w,v\n1,b,a\n", "id,v,w\n1,a,b\n2,c,d\n", "columns differ"},
	{"repeated key", FormatTable, "id;v\n1;a\n", "id;v\n1;a\n2;b\n", "id;v\n1;a\n\"2\";c\n", `"2" in the first column`},
	{"changed delimiter", FormatTable, "id,v\n1,a\n", "id;v\n1;a\n", "id,v\n1,a\n2,b\n", "delimiters differ"},
	{"quotes that pair up", FormatTable, "id,v\n1,a\n2,b\n", "id,v\n1,\"a\n2,b\n", "id,v\n1,a\n2,b\"\n", "unclosed quote"},
	{"one of several placeholders", FormatLines, "TBD\nTBD\nTBD\nTBD\n", "Ana\nTBD\nTBD\nEve\n", "Ben\nTBD\nTBD\nTBD\n", "ambiguous"},
	{"renumbered headings", FormatLines, "1 Hall\nno\n2 Yard\nno\n3 Roof\nno\n", "1 Yard\nno\n2 Roof\nno\n3 Dock\nno\n", "1 Hall\nno\n2 Yard\nyes\n3 Roof\nno\n", "ambiguous"},
	{"one paragraph at two indexes", FormatLines, "a\nb\nc\n", "a\nx\nb\nc\n", "a\nb\nc\nx\n", "both add"},
	{"one row at two indexes", FormatTable, "s,t\n1,a\n1,b\n3,a\n", "s,t\n1,a\n1,b\n2,a\n3,a\n", "s,t\n1,a\n1,b\n3,a\n2,a\n", "both add"},
	{"two changes of a sorted row", FormatTable, "d,s\n1,Kitchen\n3,b\n5,c\n", "d,s\n3,b\n4,Kitchen\n5,c\n", "d,s\n3,b\n5,c\n6,Kitchen\n", "ambiguous"},
	{"change and deletion of a sorted row", FormatTable, "d,s\n1,Kitchen\n3,b\n", "d,s\n3,b\n4,Kitchen\n", "d,s\n3,b\n", "ambiguous"},
	{"swapped columns below a title", FormatTable, "Shots,,\nid,v,w\n1,a,b\n", "Shots,,\nid,w,v\n1,b,a\n", "Shots,,\nid,v,w\n1,a,b\n2,c,d\n", "columns differ"},
	{"swapped columns without a header", FormatTable, "1,a,a\n2,a,b\n", "1,a,a\n2,b,a\n", "1,a,a\n2,a,b\n3,c,d\n", "columns differ"},
	{"replaced column with an equal value", FormatTable, "name,paid\na,yes\nb,no\nc,no\n", "name,vegan\na,no\nb,no\nc,yes\n", "name,paid\na,yes\nb,no\nc,no\nd,yes\n", "columns differ"},
	{"replaced column with mostly equal values", FormatTable, "id,minutes\n1,0\n2,1\n3,0\n", "id,seconds\n1,0\n2,60\n3,0\n", "id,minutes\n1,0\n2,1\n3,0\n4,2\n", "columns differ"},
	{"replaced first column with an equal value", FormatTable, "minutes,id\n0,a\n1,b\n", "seconds,id\n0,a\n60,b\n", "minutes,id\n0,a\n1,b\n2,c\n", "columns differ"},
	{"replaced column with a digit in its name and an equal value", FormatTable, "id,day 1\na,1\nb,0\nc,2\n", "id,day 2\na,5\nb,0\nc,6\n", "id,day 1\na,1\nb,0\nc,2\nd,3\n", "columns differ"},
	{"replaced column with an equal value below a wide title", FormatTable, "crew,may\nid,minutes\n1,0\n2,1\n3,2\n", "crew,may\nid,seconds\n1,0\n2,60\n3,120\n", "crew,may\nid,minutes\n1,0\n2,1\n3,2\n4,3\n", "columns differ"},
	{"replaced column beside a name with a digit", FormatTable, "name,phone1,paid\na,a,yes\nb,b,no\nc,c,no\nd,d,yes\n", "name,phone1,vegan\na,a,no\nb,b,no\nc,c,yes\nd,d,yes\n", "name,phone1,paid\na,a,yes\nb,b,no\nc,c,no\nd,d,yes\ne,e,yes\n", "columns differ"},
	{"replaced second column and a repeated first field", FormatTable, "team,paid,name,city\ncamera,yes,Ann,Oslo\ncamera,no,Bob,Rome\nsound,yes,Cy,Bern\nsound,no,Di,Riga\n", "team,vegan,name,city\ncamera,no,Ann,Oslo\ncamera,yes,Bob,Rome\nsound,yes,Cy,Bern\nsound,no,Di,Riga\n", "team,paid,name,city\ncamera,yes,Ann,Oslo\ncamera,no,Bob,Rome\nsound,yes,Cy,Bern\nsound,no,Di,Riga\nlight,yes,Ed,Graz\n", "columns differ"},
	{"replaced column of mostly zeros below two wide titles", FormatTable, "film,pier\nweek,3\nname,fee\na,0\nb,90\nc,0\nd,0\n", "film,pier\nweek,3\nname,km\na,0\nb,35\nc,0\nd,0\n", "film,pier\nweek,3\nname,fee\na,0\nb,90\nc,0\nd,0\ne,80\n", "columns differ"},
	{"replaced column of marks below a wide title", FormatTable, "crew,may\nname,paid\na,x\nb,\nc,x\n", "crew,may\nname,vegan\na,x\nb,x\nc,x\n", "crew,may\nname,paid\na,x\nb,\nc,x\nd,x\n", "columns differ"},
	{"replaced column of words beside a digit below a wide title", FormatTable, "crew,may,pier\nname,phone1,city\na,1,Oslo\nb,2,Rome\n", "crew,may,pier\nname,phone1,role\na,1,grip\nb,2,cook\n", "crew,may,pier\nname,phone1,city\na,1,Oslo\nb,2,Rome\nc,3,Bern\n", "columns differ"},
	{"replaced second column and a repeated first field below a wide title", FormatTable, "crew,may,pier\nteam,paid,name\ncamera,yes,Ann\ncamera,no,Bob\nsound,yes,Cy\n", "crew,may,pier\nteam,vegan,name\ncamera,no,Ann\ncamera,yes,Bob\nsound,yes,Cy\n", "crew,may,pier\nteam,paid,name\ncamera,yes,Ann\ncamera,no,Bob\nsound,yes,Cy\nsound,no,Di\n", "columns differ"},
	{"two changes of a moved row and a first column that repeats", FormatTable, "id,v\n1,a\n2,b\n2,c\n3,d\n4,e\n", "id,v\n2,b\n2,c\n3,d\n1,x\n4,e\n", "id,v\n2,b\n2,c\n3,d\n4,e\n1,y\n", "ambiguous"},
	{"two new headings", FormatTable, scheduleTable, scheduleTable + "Day 3,,\n31,beach,1\n", scheduleTable + "Day 4,,\n41,pier,2\n", "leave its group"},
	{"new heading and a row of the last one", FormatTable, scheduleTable, scheduleTable + "Day 3,,\n", scheduleTable + "22,pier,2\n", "leave its group"},
	{"row under a deleted heading", FormatTable, scheduleTable, "scene,set,pages\nDay 1,,\n11,hall,1\n", scheduleTable + "22,pier,2\n", "leave its group"},
	{"equal rows in two groups", FormatTable, shotTable, shotTable + "3,A,wide\n,B,close\n", shotTable + "4,A,pan\n,B,close\n", "leave its group"},
	{"row of a deleted group", FormatTable, shotTable, strings.TrimSuffix(shotTable, "2,A,aerial\n"), shotTable + ",B,close\n", "leave its group"},
	{"new header and new first row", FormatTable, "Ben,555\nCy,556\n", "Name,Phone\nBen,555\nCy,556\n", "Ana,554\nBen,555\nCy,556\n", "above the first"},
	{"repeated key and a semicolon in each row", FormatTable, "A1,day;ext,good\n", "A1,day;ext,good\nA2,day;int,ok\n", "A1,day;ext,good\nA2,night;ext,bad\n", `"A2" in the first column`},
	{"replaced column of a year", FormatTable, "name,2025\na,1\nb,2\nc,3\n", "name,2026\na,1\nb,2\nc,4\n", "name,2025\na,1\nb,2\nc,3\nd,5\n", "columns differ"},
	{"replaced column", FormatTable, "id,notes\n1,dark\n", "id,lens\n1,35\n", "id,notes\n1,dark\n2,soft\n", "columns differ"},
	{"new column below a title", FormatTable, "Shots,\nid,v\n1,a\n", "Shots,\nid,v,w\n1,a,b\n", "Shots,\nid,v\n1,a\n2,c\n", "columns differ"},
	{"quotes between tabs", FormatTable, "id\tv\tw\n1\ta\tb\n", "id\tv\tw\n1\t\"a\"\tb\n", "id\tv\tw\n1\ta\tc\n", "line 2"},
	{"drop-frame timecodes", FormatTable, "A,01:00:00;12\n", "A,01:00:00;12\nB,01:00:20;02\n", "A,01:00:00;12\nB,01:00:30;02\n", `"B" in the first column`},
	{
		"swapped ALE columns", FormatALE, aleHeading + "Name\tIn\tOut\nData\nA\t1\t2\n",
		aleHeading + "Name\tOut\tIn\nData\nA\t2\t1\n", aleHeading + "Name\tIn\tOut\nData\nA\t1\t2\nB\t3\t4\n", "columns differ",
	},
}

// forEachSpelling runs check with each way in which programs save a text that is given with LF.
func forEachSpelling(t *testing.T, check func(spell func(string) []byte)) {
	t.Helper()
	for _, mark := range []byteOrderMark{"", markUTF8, markUTF16LE, markUTF16BE} {
		for _, ending := range []string{"\n", "\r\n", "\r"} {
			for _, removedSuffix := range []string{"", "\n"} {
				check(func(text string) []byte {
					data, err := encodeText([]byte(strings.ReplaceAll(strings.TrimSuffix(text, removedSuffix), "\n", ending)), mark)
					if err != nil {
						t.Fatal(err)
					}
					return data
				})
			}
		}
	}
}

func TestIndependentChangesMergeInEverySpelling(t *testing.T) {
	for _, c := range cleanCases {
		forEachSpelling(t, func(spell func(string) []byte) {
			actual, err := Merge(c.format, spell(c.base), spell(c.first), spell(c.second))
			if expected := spell(c.expected); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("%s: expected %q, actual %q, error %v", c.name, expected, actual, err)
			}
		})
	}
}

func TestContradictoryChangesConflictInEverySpelling(t *testing.T) {
	for _, c := range conflictCases {
		forEachSpelling(t, func(spell func(string) []byte) {
			for _, sides := range [][2]string{{c.first, c.second}, {c.second, c.first}} {
				actual, err := Merge(c.format, spell(c.base), spell(sides[0]), spell(sides[1]))
				if !errors.Is(err, ErrConflict) || !strings.Contains(err.Error(), c.expected) {
					t.Errorf("%s: expected a conflict with %q, actual %q, error %v", c.name, c.expected, actual, err)
				}
			}
		})
	}
}

func TestAppendedGroupsOfRowsConflictOrStayWhole(t *testing.T) {
	for name, texts := range map[string][3]string{
		"headings with dates":     {"scene,set,pages\nDay 1,Mon 4 May,\n11,hall,1\n", "Day 2,Tue 5 May,\n21,beach,1\n", "Day 3,Wed 6 May,\n31,pier,2\n"},
		"headings above words":    {"shot,time,place,cast\nDay 1,Mon,harbor,\nOpening,8,dock,Lead\n", "Sunset,18,dock,Lead\n", "Day 2,Tue,pier,\nMarket,9,pier,Lead\n"},
		"two columns":             {"item,cost\nCamera,\nlens,20\nSound,\nboom,5\n", "Catering,\nlunch,9\n", "Travel,\nfuel,7\n"},
		"first headings":          {"item,cost\nlens,20\n", "Catering,\nlunch,9\n", "Travel,\nfuel,7\n"},
		"unfilled row in a group": {"item,count,cost\nCamera,,\nlens,1,20\nfilter,,\n", "Catering,,\nlunch,1,9\n", "Travel,,\nfuel,1,7\n"},
		"two levels":              {"scene,set,pages\nDay 1,,\nMorning,,\n11,hall,1\n", "Day 2,,\nMorning,,\n21,beach,1\n", "Day 3,,\nMorning,,\n31,pier,2\n"},
		"years":                   {"item,count,cost\n2025,,\nlens,1,20\n", "2026,,\nboom,1,5\n", "2027,,\nvan,1,9\n"},
		"dates above numbers":     {"scene,set,pages\n2027-05-04,,\n11,hall,1\n", "2027-05-05,,\n21,beach,1\n99,lunch,0\n", "2027-05-06,,\n31,pier,2\n99,lunch,0\n"},
		"centered headings":       {"scene,set,pages\n,Day 1,\n11,hall,1\n", ",Day 2,\n21,beach,1\n", ",Day 3,\n31,pier,2\n"},
		"merged second column":    {"day,scene,shot\n1,1,A\n1,,B\n", "2,2,A\n2,,B\n", "2,3,A\n2,,B\n"},
		"merged leading columns":  {"day,scene,shot\n1,1,wide\n,,close\n", ",2,wide\n,,pan\n", ",3,aerial\n,,pan\n"},
	} {
		merged, err := Merge(FormatTable, []byte(texts[0]), []byte(texts[0]+texts[1]), []byte(texts[0]+texts[2]))
		if err == nil && (!strings.Contains(string(merged), texts[1]) || !strings.Contains(string(merged), texts[2])) {
			t.Errorf("%s: expected a conflict or both groups, actual %q", name, merged)
		}
	}
}

// In each case, one side applies the replacements, and the other appends a row.
func TestOrdinaryEditsThatResembleHeadingsOrHeadersMerge(t *testing.T) {
	const clips, crew = "clip,lens,note\nA001,35,good\nA002,,\nA003,50,soft\n", "name,role,phone\nAna,camera,551\nCy,sound,553\n"
	for _, c := range []struct {
		base, row    string
		replacements []string
	}{
		{clips, "A005,24,good\n", []string{"A002,,\n", ""}},
		{clips, "A005,24,good\n", []string{"soft\n", "soft\nA004,,\n"}},
		{crew, "Fay,edit,556\n", []string{"Cy,", "Ben,,\nCy,"}},
		{crew, "Fay,edit,556\n", []string{"553\n", "553\nDi,,\nEd,grip,555\n"}},
		{"scene,set,notes\n11,hall,rain\n", "13,pier,\n", []string{"rain\n", "rain\nA12,beach,\n"}},
		{"scene,set,pages,notes\n11,hall,1,rain\n", "13,pier,2,\n", []string{"rain\n", "rain\nPickup,beach,1,\n"}},
		{"done,task\nx,rent a van\n,book a hotel\n", ",buy tape\n", []string{"x,rent a van\n", ""}},
		{"Name, Vorname;Tel\nAlt, Eva;11\n", "Wolf, Max;15\n", []string{"11\n", "11\nWolf, Ida;14\n"}},
		{"name,phone,notes\nAna,549,arrives late\nBen,550,\nCy,551,\n", "Di,552,\n", []string{"late", "Tuesday", "551,", "551,needs parking"}},
		{"task,owner\nvan,Ana\nhotel,Ben\nfood,Ben\npermit,Cy\ntape,Ben\n", "lamp,Ben\n", []string{"Ana", "Di", "Cy", "Ed"}},
		{"item,cost\nvan,TBD\nhotel,300\nfood,200\nfuel,70\n", "tape,5\n", []string{"TBD", "free", "200", "250"}},
	} {
		edited := strings.NewReplacer(c.replacements...).Replace(c.base)
		if actual, err := Merge(FormatTable, []byte(c.base), []byte(edited), []byte(c.base+c.row)); err != nil || string(actual) != edited+c.row {
			t.Errorf("expected %q, actual %q, error %v", edited+c.row, actual, err)
		}
	}
}

func TestRowsAddedAboveEmptyLastRowsMerge(t *testing.T) {
	const rows = "scene,set,pages\n11,hall,1\n"
	for _, empty := range []string{"\n", ",,\n"} {
		for count := range 4 {
			end := strings.Repeat(empty, count)
			actual, err := Merge(FormatTable, []byte(rows+end), []byte(rows+"12,pier,2\n"+end), []byte(rows+"13,inn,3\n"+end))
			if expected := rows + "12,pier,2\n13,inn,3\n" + end; err != nil || string(actual) != expected {
				t.Errorf("expected %q, actual %q, error %v", expected, actual, err)
			}
		}
	}
}

func TestSpellingThatOneSideChangedIsKept(t *testing.T) {
	for _, c := range []mergeCase{
		{"CRLF", FormatLines, "a\nb\n", "A\r\nb\r\n", "a\nb\nc\n", "A\r\nb\r\nc\r\n"},
		{"mixed endings", FormatLines, "a\r\nb\nc\r\n", "A\r\nb\nc\r\n", "a\r\nB\nc\r\n", "A\r\nB\nc\r\n"},
		{"byte order mark", FormatLines, "a\nb\n", "\ufeffA\nb\n", "a\né\n", "\ufeffA\né\n"},
		{"final newline", FormatLines, "a\nb", "A\nb\n", "a\nB", "A\nB\n"},
		{"Latin-1", FormatLines, "a\nb\n", "\xe9\nb\n", "a\nB\n", "\xe9\nB\n"},
	} {
		for _, sides := range [][2]string{{c.first, c.second}, {c.second, c.first}} {
			actual, err := Merge(c.format, []byte(c.base), []byte(sides[0]), []byte(sides[1]))
			if err != nil || string(actual) != c.expected {
				t.Errorf("%s: expected %q, actual %q, error %v", c.name, c.expected, actual, err)
			}
		}
	}
}

func TestUnmergeableContentIsAConflict(t *testing.T) {
	half := strings.Repeat("x", MaxSize/2)
	for _, c := range []mergeCase{
		{"Latin-1 and UTF-8", FormatLines, "a\nb\n", "\xe9\nb\n", "a\né\n", "encodings differ"},
		{"Latin-1 and a byte order mark", FormatLines, "a\nb\n", "\xe9\nb\n", "\ufeffa\nB\n", "encodings differ"},
		{"UTF-16 and UTF-8", FormatLines, "a\nb\n", "\xff\xfeA\x00\n\x00b\x00\n\x00", "a\nB\n", "encodings differ"},
		{"unpaired surrogate", FormatLines, "a\nb\n", "\xff\xfe\x00\xd8\n\x00", "a\nB\n", "not valid UTF-16"},
		{"binary", FormatLines, "a\nb\n", "\x00\nb\n", "a\nB\n", "NUL"},
		{"large side", FormatLines, "a\nb\n", half + half + "\nb\n", "a\nB\n", "limit"},
		{"many lines", FormatLines, "a\nb\n", strings.Repeat("\n", 1<<20) + "a\nb\n", "a\nB\n", "limit"},
		{"many fields", FormatTable, "a\nb\n", strings.Repeat(",", 1<<16) + "\na\nb\n", "a\nB\n", "limit"},
		{"large result", FormatLines, "a\nb\n", half + "\nb\n", "a\ny" + half + "\n", "limit"},
	} {
		_, err := Merge(c.format, []byte(c.base), []byte(c.first), []byte(c.second))
		if !errors.Is(err, ErrConflict) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%s: expected a conflict with %q, actual error %v", c.name, c.expected, err)
		}
	}
}

// Each row is edited or deleted by at most one side, so the only right result is known without a diff.
func TestChangesToDifferentRowsAlwaysMerge(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var base, expected strings.Builder
		var sides [2]strings.Builder
		for index := range 1 + random.IntN(60) {
			row := fmt.Sprintf("%d,take,v%d\n", index, random.IntN(3))
			changed := []string{row, row, "", fmt.Sprintf("%d,take,done\n", index)}[random.IntN(4)]
			author := random.IntN(2)
			base.WriteString(row)
			sides[1-author].WriteString(row)
			sides[author].WriteString(changed)
			expected.WriteString(changed)
		}
		actual, err := Merge(Format(seed%2), []byte(base.String()), []byte(sides[0].String()), []byte(sides[1].String()))
		if err != nil || string(actual) != expected.String() {
			t.Fatalf("seed %d: expected %q, actual %q, error %v", seed, expected.String(), actual, err)
		}
	}
}

// Each member appends rows and merges with others at random. The base of two members is the rows that both have.
func TestAppendedRowsMergeInOneOrderWhateverTheGrouping(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		tables := slices.Repeat([]string{"id,note\n"}, 4)
		for step := range 100 {
			first, second := random.IntN(len(tables)), random.IntN(len(tables))
			if random.IntN(3) > 0 {
				tables[first] += fmt.Sprintf("%d-%d,take\n", random.IntN(20), step)
				continue
			}
			base := strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(tables[first])), func(row string) bool { return !strings.Contains("\n"+tables[second], "\n"+row) }), "")
			merged, err := Merge(FormatTable, []byte(base), []byte(tables[first]), []byte(tables[second]))
			swapped, _ := Merge(FormatTable, []byte(base), []byte(tables[second]), []byte(tables[first]))
			if err != nil || !slices.Equal(merged, swapped) || len(merged) != len(tables[first])+len(tables[second])-len(base) {
				t.Fatalf("seed %d: expected one union of %q and %q, actual %q and %q, error %v", seed, tables[first], tables[second], merged, swapped, err)
			}
			tables[first] = string(merged)
		}
	}
}

// FuzzMerge checks that a result has every line that a side added, and no line that neither side has.
func FuzzMerge(f *testing.F) {
	for _, c := range slices.Concat(cleanCases, conflictCases) {
		f.Add(uint8(c.format), []byte(c.base), []byte(c.first), []byte(c.second))
	}
	f.Fuzz(func(t *testing.T, formatNumber uint8, base, first, second []byte) {
		format := Format(formatNumber % 3)
		merged, err := Merge(format, base, first, second)
		if err != nil {
			return
		}
		lines := lineTable{}
		var ids [4][]lineID
		for index, data := range [][]byte{base, first, second, merged} {
			parsed, err := lines.parseDocument(format, data, maxMergedLineCount)
			if err != nil {
				t.Fatal(err)
			}
			ids[index] = parsed.ids
		}
		for text, id := range lines {
			isInSide, isInResult := slices.Contains(ids[1], id) || slices.Contains(ids[2], id), slices.Contains(ids[3], id)
			if isInResult && !isInSide || isInSide && !isInResult && !slices.Contains(ids[0], id) {
				t.Fatalf("line %q is in a side: %t, and in the result %q: %t", text, isInSide, merged, isInResult)
			}
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	for _, shape := range []struct {
		name      string
		format    Format
		lineCount int
		makeLine  func(random *rand.Rand, side, index int) string
	}{
		{"rows=5000", FormatTable, 5000, makeRow},
		{"rows=300000", FormatTable, 300_000, makeRow},
		{"random-digits=4000000", FormatLines, 4_000_000, func(random *rand.Rand, _, _ int) string { return fmt.Sprintln(random.IntN(10)) }},
	} {
		b.Run(shape.name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 0))
			var versions [3][]byte
			for side := range versions {
				for index := range shape.lineCount {
					versions[side] = append(versions[side], shape.makeLine(random, side, index)...)
				}
			}
			b.SetBytes(int64(len(versions[0])))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := Merge(shape.format, versions[0], versions[1], versions[2]); (err == nil) != (shape.format == FormatTable) {
					b.Fatalf("expected only the tables to merge, actual error %v", err)
				}
			}
		})
	}
}

// makeRow returns a row of the base (side 0), or of a side that changes a tenth of the rows.
func makeRow(_ *rand.Rand, side, index int) string {
	if index%10 != side {
		side = 0
	}
	return fmt.Sprintf("%d,A%03dC%03d,\"wide, handheld\",take %d\n", index, index/100, index%100, side)
}
