//! Parsing a genesis file as a stream.

use std::{
    fmt,
    io::{BufReader, Read},
    marker::PhantomData,
    path::Path,
};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor},
};

use super::{GenesisBalance, GenesisError, GenesisFile, wrap_read_error};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// An error message keeps this many characters of its start, and as many of its end.
const MESSAGE_PART_LENGTH: usize = 120;

type BalanceSink<'a> = dyn FnMut(GenesisBalance) -> Result<(), GenesisError> + 'a;

/// Passes each explicit balance of `input` to `sink`, and returns the other fields. `path` names
/// the input in errors.
pub(super) fn parse_file(
    mut input: impl Read,
    path: &Path,
    sink: &mut BalanceSink<'_>,
) -> Result<GenesisFile, GenesisError> {
    let mut prefix = Vec::new();
    let mut prefix_reader = input.by_ref().take(BYTE_ORDER_MARK.len() as u64);
    (prefix_reader.read_to_end(&mut prefix)).map_err(wrap_read_error(path))?;
    let prefix = prefix.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&prefix);
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(prefix.chain(input)));
    let mut balances = BalanceVisitor { sink, error: None };
    let result = json.deserialize_map(FileVisitor(&mut balances));
    result
        .and_then(|file| json.end().map(|()| file))
        .map_err(|error| match balances.error {
            Some(sink_error) => sink_error,
            None if error.is_io() => wrap_read_error(path)(error.into()),
            None => GenesisError::Json(error),
        })
}

/// Returns the message of `error`, which quotes the input, shortened and in printable ASCII.
pub(super) fn describe_error(error: &serde_json::Error) -> String {
    let mut message = String::new();
    for character in error.to_string().chars() {
        match character {
            ' '..='~' => message.push(character),
            _ => message.extend(character.escape_default()),
        }
    }
    if message.len() > 2 * MESSAGE_PART_LENGTH {
        let omitted = MESSAGE_PART_LENGTH..message.len() - MESSAGE_PART_LENGTH;
        message.replace_range(omitted, "...");
    }
    message
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum Field {
    ChainId,
    MinFee,
    Rules,
    Authority,
    Assets,
    Balances,
    Synthetic,
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Integer<T: TryFrom<u64>>(#[serde(deserialize_with = "parse_integer")] T);

fn set_field<T, E: Error>(field: &mut Option<T>, name: &'static str, value: T) -> Result<(), E> {
    (field.replace(value)).map_or(Ok(()), |_| Err(E::duplicate_field(name)))
}

struct FileVisitor<'a, 'b, 'c>(&'a mut BalanceVisitor<'b, 'c>);

impl<'de> Visitor<'de> for FileVisitor<'_, '_, '_> {
    type Value = GenesisFile;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a genesis object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<GenesisFile, M::Error> {
        let (mut chain_id, mut min_fee, mut assets) = (None, None, None);
        let (mut balances, mut synthetic) = (None, None);
        let (mut rules, mut authority) = (None, None);
        while let Some(field) = map.next_key()? {
            match field {
                Field::ChainId => set_field(&mut chain_id, "chain_id", map.next_value()?),
                Field::MinFee => set_field(&mut min_fee, "min_fee", map.next_value()?),
                Field::Rules => set_field(&mut rules, "rules", map.next_value()?),
                Field::Authority => set_field(&mut authority, "authority", map.next_value()?),
                Field::Assets => set_field(&mut assets, "assets", map.next_value()?),
                Field::Synthetic => set_field(&mut synthetic, "synthetic", map.next_value()?),
                Field::Balances => {
                    let result = map.next_value_seed(&mut *self.0);
                    result.and_then(|()| set_field(&mut balances, "balances", ()))
                }
            }?;
        }
        let Integer(chain_id) = chain_id.ok_or_else(|| Error::missing_field("chain_id"))?;
        let Integer(min_fee) = min_fee.ok_or_else(|| Error::missing_field("min_fee"))?;
        Ok(GenesisFile {
            chain_id,
            min_fee,
            rules: rules.map(|Integer(version)| version),
            authority,
            assets: assets.ok_or_else(|| Error::missing_field("assets"))?,
            balances: Vec::new(),
            synthetic: synthetic.flatten(),
        })
    }
}

struct BalanceVisitor<'a, 'b> {
    sink: &'a mut BalanceSink<'b>,
    /// The error of `sink`, which serde cannot carry.
    error: Option<GenesisError>,
}

impl<'de> DeserializeSeed<'de> for &mut BalanceVisitor<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for &mut BalanceVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of balances")
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut sequence: S) -> Result<(), S::Error> {
        while let Some(balance) = sequence.next_element()? {
            (self.sink)(balance).map_err(|error| Error::custom(self.error.insert(error)))?;
        }
        Ok(())
    }
}

/// Deserializes an unsigned integer. `serde_json` reports one above 2^64 - 1 as a float, so the
/// derived error would not name the cause.
pub(crate) fn parse_integer<'de, D: Deserializer<'de>, T: TryFrom<u64>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserializer.deserialize_u64(IntegerVisitor(PhantomData))
}

struct IntegerVisitor<T>(PhantomData<T>);

impl<T> IntegerVisitor<T> {
    const MAXIMUM: u64 = u64::MAX >> (64 - 8 * size_of::<T>());

    fn report_overflow<E: Error>() -> E {
        E::custom(format_args!("the number is above {}", Self::MAXIMUM))
    }
}

impl<T: TryFrom<u64>> Visitor<'_> for IntegerVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an integer from 0 to {}", Self::MAXIMUM)
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<T, E> {
        number.try_into().map_err(|_| Self::report_overflow())
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<T, E> {
        Err(match number >= Self::MAXIMUM as f64 {
            true => Self::report_overflow(),
            false => E::custom("the number is negative, or has a fraction or an exponent"),
        })
    }
}
