//! A deserializer that makes a sample up, and notes what it is asked for.
//!
//! `serde-reflection` knows a type by its bare name, so it cannot tell two `Result`s apart.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

/// The variant to take of each enum, by its path. Of any other enum it is the first.
pub type Choices = BTreeMap<&'static str, usize>;

pub struct Enum {
    pub path: &'static str,
    pub name: String,
    pub variants: &'static [&'static str],
}

pub struct Tracer<'a> {
    choices: &'a Choices,
    bytes: &'static [u8],
    /// Rises with each number, so that neighbours differ.
    count: u8,
    /// That of the value which was made last.
    pub shape: String,
    pub definitions: BTreeSet<String>,
    pub enums: Vec<Enum>,
}

impl<'a> Tracer<'a> {
    pub fn new(choices: &'a Choices, bytes: &'static [u8]) -> Tracer<'a> {
        let (shape, definitions, enums) = Default::default();
        Tracer { choices, bytes, count: 0, shape, definitions, enums }
    }

    /// Gives the visitor so many items, and leaves the list of their shapes.
    fn items<V: Visitor<'static>>(
        &mut self,
        (count, names): (usize, &[&str]),
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut items = Items { tracer: self, count, shapes: Vec::new() };
        let value = visitor.visit_seq(&mut items)?;
        let mut shapes = items.shapes;
        shapes.iter_mut().zip(names).for_each(|(shape, name)| *shape = format!("{name}: {shape}"));
        self.shape = shapes.join(", ");
        Ok(value)
    }

    fn enclose<T>(&mut self, value: T, open: &str, close: &str) -> T {
        self.shape = format!("{open}{}{close}", self.shape);
        value
    }

    /// Defines a struct as the shape in hand.
    fn define<T>(&mut self, value: Result<T, Error>) -> Result<T, Error> {
        let fields = std::mem::replace(&mut self.shape, name_of::<T>());
        self.definitions.insert(format!("struct {}{fields}", self.shape));
        value
    }
}

/// Without its paths, so that a type may move.
fn name_of<T>() -> String {
    let words = std::any::type_name::<T>().split_inclusive(['<', '>', ',', ' ', '(', ')', '[']);
    words.filter_map(|word| word.rsplit("::").next()).collect()
}

macro_rules! plain {
    ($($method:ident $shape:literal $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            (self.shape, self.count) = ($shape.into(), self.count % 100 + 1);
            visitor.$visit($($value(&*self))?)
        }
    )*};
}

impl de::Deserializer<'static> for &mut Tracer<'_> {
    type Error = Error;

    plain! {
        deserialize_unit "()" visit_unit(),
        deserialize_bool "bool" visit_bool(|it: &Tracer| it.count.is_multiple_of(2)),
        deserialize_u8 "u8" visit_u8(|it: &Tracer| it.count),
        deserialize_u16 "u16" visit_u16(|it: &Tracer| u16::from(it.count) + 128),
        deserialize_u32 "u32" visit_u32(|it: &Tracer| u32::from(it.count) + 128),
        deserialize_u64 "u64" visit_u64(|it: &Tracer| u64::from(it.count) + 128),
        deserialize_i8 "i8" visit_i8(|it: &Tracer| -(it.count as i8)),
        deserialize_i32 "i32" visit_i32(|it: &Tracer| -i32::from(it.count)),
        deserialize_i64 "i64" visit_i64(|it: &Tracer| -i64::from(it.count)),
        deserialize_f32 "f32" visit_f32(|it: &Tracer| f32::from(it.count)),
        deserialize_f64 "f64" visit_f64(|it: &Tracer| f64::from(it.count)),
        deserialize_str "string" visit_borrowed_str(|_| "a"),
        deserialize_string "string" visit_borrowed_str(|_| "a"),
        deserialize_bytes "bytes" visit_borrowed_bytes(|it: &Tracer| it.bytes),
        deserialize_byte_buf "bytes" visit_borrowed_bytes(|it: &Tracer| it.bytes),
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(&mut *self);
        self.enclose(value, "Option<", ">")
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = self.items((1, &[]), visitor);
        self.enclose(value, "[", "]")
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut items = Items { tracer: self, count: 2, shapes: Vec::new() };
        let value = visitor.visit_map(&mut items);
        self.shape = format!("[{}]", items.shapes.join(" => "));
        value
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.items((len, &[]), visitor);
        self.enclose(value, "(", ")")
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = visitor.visit_newtype_struct(&mut *self);
        self.enclose((), "(", ")");
        self.define(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.deserialize_tuple(len, visitor);
        self.define(value)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = de::VariantAccess::struct_variant(&mut *self, fields, visitor);
        self.define(value)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (path, name) = (std::any::type_name::<V>(), name_of::<V::Value>());
        let index = self.choices.get(path).copied().unwrap_or(0);
        self.enums.push(Enum { path, name: name.clone(), variants });
        let value = visitor.visit_enum(Variant(self, index as u32));
        let fields = std::mem::replace(&mut self.shape, name);
        let definition = format!("enum {} {index:02} {}{fields}", self.shape, variants[index]);
        self.definitions.insert(definition);
        value
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} cannot be traced", name_of::<V::Value>())))
    }

    serde::forward_to_deserialize_any! {
        <W: Visitor<'static>> i16 char unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    count: usize,
    shapes: Vec<String>,
}

impl de::SeqAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.shapes.len() == self.count {
            return Ok(None);
        }
        let value = seed.deserialize(&mut *self.tracer)?;
        self.shapes.push(self.tracer.shape.clone());
        Ok(Some(value))
    }
}

impl de::MapAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a, 'b>(&'a mut Tracer<'b>, u32);

impl<'a, 'b> de::EnumAccess<'static> for Variant<'a, 'b> {
    type Error = Error;
    type Variant = &'a mut Tracer<'b>;

    fn variant_seed<S: DeserializeSeed<'static>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl de::VariantAccess<'static> for &mut Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.shape.clear();
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self);
        self.enclose(value, "(", ")")
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.items((fields.len(), fields), visitor);
        self.enclose(value, " { ", " }")
    }
}
