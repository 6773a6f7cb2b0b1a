//! A set of file ids that is small and quick when a task's outputs are in it together.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::FileId;

/// Holds one bit for each file, in words of neighbouring outputs.
#[derive(Default)]
pub(crate) struct FileSet {
    /// By the first file of each word. None is zero.
    words: FxHashMap<FileId, u64>,
    len: usize,
}

fn place_of(file: FileId) -> (FileId, u64) {
    let bit = file.output % u64::BITS;
    (FileId { output: file.output - bit, ..file }, 1 << bit)
}

impl FileSet {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn contains(&self, file: &FileId) -> bool {
        let (first, mask) = place_of(*file);
        self.words.get(&first).is_some_and(|word| word & mask != 0)
    }

    /// Says whether the file is new.
    pub(crate) fn insert(&mut self, file: FileId) -> bool {
        let (first, mask) = place_of(file);
        let word = self.words.entry(first).or_default();
        let is_new = *word & mask == 0;
        *word |= mask;
        self.len += usize::from(is_new);
        is_new
    }

    /// Says whether the file was there.
    pub(crate) fn remove(&mut self, file: &FileId) -> bool {
        let (first, mask) = place_of(*file);
        let Entry::Occupied(mut word) = self.words.entry(first) else { return false };
        let was_there = word.get() & mask != 0;
        *word.get_mut() &= !mask;
        if *word.get() == 0 {
            word.remove();
        }
        self.len -= usize::from(was_there);
        was_there
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = FileId> {
        self.words.iter().flat_map(|(&first, &word)| {
            let bits = (0..=word.ilog2()).filter(move |bit| word >> bit & 1 == 1);
            bits.map(move |bit| FileId { output: first.output + bit, ..first })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::StageId;

    #[test]
    fn it_agrees_with_a_plain_set() {
        let (mut set, mut plain) = (FileSet::default(), BTreeSet::new());
        for step in 0..5000 {
            let file = FileId { stage: StageId(1), task: step % 2, output: step * 37 % 131 };
            assert_eq!(set.contains(&file), plain.contains(&file));
            if step % 5 < 2 {
                assert_eq!(set.remove(&file), plain.remove(&file));
            } else {
                assert_eq!(set.insert(file), plain.insert(file));
            }
        }
        assert_eq!(set.len(), plain.len());
        assert_eq!(set.iter().collect::<BTreeSet<_>>(), plain);
    }
}
