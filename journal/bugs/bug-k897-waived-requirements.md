# K897: `submit --file` ignored `--expected-version` and `--writers`

**Found by.** A model-made test.

**Symptom.** With `--file`, both options were accepted and had no effect. Two banks so released one payment, and its stream stayed open.

**Cause.** Both only had `requires = "stream"`, and clap waives a requirement whose target conflicts with a present option. The same waiver hid `--salt-file`, `--compact`,
`--replica-key` and `--accept-prefix`.

**Fix.** Each of these options now has the conflicts of its target, so the command exits with status 2.

**Test.** `no_conflict_waives_the_requirement_of_an_option` tries every pair of options of every subcommand. It listed 26 cases before.

**Cost.** A command line with such an ignored option now fails.
