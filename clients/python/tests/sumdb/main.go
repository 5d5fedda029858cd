// Verifies checkpoints and proofs with golang.org/x/mod/sumdb alone. It reads one claim per JSON
// value from standard input, and prints "ok" or the error for each.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// A claim with OldNote is of consistency, and any other of inclusion.
type claim struct {
	Keys     []string
	Note     string
	OldNote  string `json:"old_note"`
	Position int64
	Leaf     []byte
	Proof    []tlog.Hash
}

// openCheckpoint requires the signatures of f + 1 of the keys.
func openCheckpoint(text string, keys []string) (tree tlog.Tree, err error) {
	var verifiers []note.Verifier
	for _, key := range keys {
		verifier, err := note.NewVerifier(key)
		if err != nil {
			return tree, err
		}
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(text), note.VerifierList(verifiers...))
	if err != nil {
		return tree, err
	}
	if len(opened.Sigs) <= (len(keys)-1)/3 {
		return tree, fmt.Errorf("only %d signatures", len(opened.Sigs))
	}
	// ParseTree differs from C2SP only in that it expects the origin of Go's own log.
	origin, rest, _ := strings.Cut(opened.Text, "\n")
	if !strings.HasPrefix(keys[0], origin+"/") {
		return tree, fmt.Errorf("unexpected origin %q", origin)
	}
	return tlog.ParseTree([]byte("go.sum database tree\n" + rest))
}

func verifyClaim(c claim) error {
	tree, err := openCheckpoint(c.Note, c.Keys)
	if err != nil {
		return err
	}
	if c.OldNote == "" {
		return tlog.CheckRecord(c.Proof, tree.N, tree.Hash, c.Position, tlog.RecordHash(c.Leaf))
	}
	oldTree, err := openCheckpoint(c.OldNote, c.Keys)
	if err != nil {
		return err
	}
	return tlog.CheckTree(c.Proof, tree.N, tree.Hash, oldTree.N, oldTree.Hash)
}

func main() {
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var c claim
		if err := decoder.Decode(&c); err != nil {
			log.Fatal(err)
		}
		if err := verifyClaim(c); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("ok")
		}
	}
}
