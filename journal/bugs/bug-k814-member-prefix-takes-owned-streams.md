# K814: one member owned the stream names of another

**Found by** a model-made test on real processes.

**Symptom.** "Nordic Bank" could create `@Nordic Bank/Oslo/BL-0`, and "Nordic Bank/Oslo" could not.

**Cause.** A member's name may contain a slash, and the name's owner was the matching member with the lowest id. `--writers` had the same kind of
ambiguity: for a member `anyone`, or `A, B` beside `A` and `B`.

**Fix.** `kiravale genesis` and the additions of protocol 5 refuse such names (`list_ambiguous_names`). Existing genesis files stay valid. There, a stream name
that fits several members is refused, and `@"MEMBER"/NAME` names each stream. Only such a name has the quoted form, because clients and imports compare names as text.

**Test.** `from_protocol_5_an_ambiguous_member_name_is_refused`, `a_name_that_fits_two_members_needs_a_quoted_owner`, and
`genesis_names_the_file_and_the_cause_of_each_mistake`.

**Cost.** On a ledger with such a pair, programs must quote the owner of the affected streams. The error gives the name of the existing stream.
