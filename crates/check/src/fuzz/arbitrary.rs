//! Makes up a value of any serde type: well-formed, so that it gets past the parser, and hostile in
//! what it says. A new message or field is fuzzed without a line being added here.

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::Error,
};

/// Few, so that one message often names what another made.
const PLAIN_WORDS: &[&str] =
    &["/b/a", "/b/b", "/b/c/d", "/b/c", "/b/", "a", "b", "c", "{in}", "{out}"];
const ODD_WORDS: &[&str] = &[
    "",
    "/",
    "//",
    "/b/../a",
    "\0",
    "é\u{10ffff}",
    "/b/\u{10ffff}",
    "{out99999999999}",
    "{in7}",
    "{args}",
    "{",
    "/b/c/part-00000",
    "/b/c/part-99999999999",
    "/.programs/a",
    "18446744073709551615",
    "-1",
];
const EXTREMES: &[u64] =
    &[1 << 16, 1 << 20, 1 << 31, (1 << 32) - 1, 1 << 40, 1 << 62, 1 << 63, u64::MAX];

/// A value in which about one number or word in `rarity` is extreme.
pub(super) fn arbitrary<T: DeserializeOwned>(random: &mut SmallRng, rarity: u32) -> T {
    // A type may refuse what is made up, as a path does.
    let made = (0..100_000).find_map(|_| T::deserialize(&mut Maker { random, rarity }).ok());
    made.expect("some value is valid")
}

/// Damages `bytes` in a few places.
pub(super) fn mutate(random: &mut SmallRng, bytes: &mut Vec<u8>) {
    for _ in 0..random.random_range(1..4) {
        // Headers and tables sit at the ends.
        let near = random.random_range(0..=bytes.len().min(100));
        let anywhere = random.random_range(0..=bytes.len());
        let at = *[near, bytes.len() - near, anywhere].choose(random).unwrap_or(&0);
        let end = bytes.len().min(at + random.random_range(1..10));
        match random.random_range(0..7) {
            0 => bytes.truncate(at),
            1 => bytes[at..end].fill(0xff),
            2 => bytes[at..end].fill(0),
            3 => drop(bytes.drain(at..end)),
            4 => drop(bytes.splice(at..at, bytes[at..end].repeat(1 << random.random_range(0..12)))),
            5 => bytes.insert(at, random.random()),
            _ => bytes[at..end]
                .iter_mut()
                .take(1)
                .for_each(|it| *it ^= 1 << random.random_range(0..8)),
        }
    }
}

struct Maker<'a> {
    random: &'a mut SmallRng,
    rarity: u32,
}

/// The rest of a sequence, a map or a struct.
struct Items<'a, 'b>(&'a mut Maker<'b>, usize);

/// An enum with this many variants.
struct Choice<'a, 'b>(&'a mut Maker<'b>, u32);

impl<'b> Maker<'b> {
    fn is_extreme(&mut self) -> bool {
        self.random.random_ratio(1, self.rarity)
    }

    fn number(&mut self) -> u64 {
        let numbers = if self.is_extreme() { EXTREMES } else { &[0, 1, 1, 1, 2, 2, 3, 5] };
        *numbers.choose(self.random).unwrap_or(&0)
    }

    fn some_items(&mut self) -> Items<'_, 'b> {
        let count = *[0, 1, 1, 1, 2, 3].choose(self.random).unwrap_or(&0);
        Items(self, count)
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as $type)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Maker<'_> {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_f64 visit_f64 f64
    );

    serde::forward_to_deserialize_any! {
        i8 i16 f32 char str string bytes byte_buf unit unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let words = if self.is_extreme() { ODD_WORDS } else { PLAIN_WORDS };
        visitor.visit_str(words.choose(self.random).unwrap_or(&""))
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u128(self.random.random_range(0..300))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.random.random())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.random.random() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.some_items())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.some_items())
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(Choice(self, variants.len() as u32))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de> EnumAccess<'de> for Choice<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.0.random.random_range(0..self.1);
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Choice<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, count))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, fields.len()))
    }
}
