//! Pages of the catalog's checkpoints and objects, for whoever checks them against durable storage,
//! and the sizes of its tables.
//!
//! They are read from the catalog and not the graph, so a check loads no stage, and sees what a new
//! leader would.

use crate::{
    ByteCount, ErrorKind, FileId, FileRef, Page, RecordedCheckpoint, Request, Response, Result,
    StageId, TableSize,
    catalog::{Fates, TaskRecord, decode, keys, keys::StagePart},
    leader::{Core, clients::requests::page},
};

/// How many of the stages' records one page looks at. Each may hold several checkpoints.
const RECORDS_PER_PAGE: usize = 256;

impl Core {
    pub(crate) fn list_checkpoints(&mut self, after: Option<&str>) -> Result<Response> {
        let after = key_of_page(after)?;
        self.graph.save_fates(&mut self.catalog);
        let table = keys::stage(StageId(0)).table();
        let records = self.catalog.scan_raw(&table, after.as_deref(), RECORDS_PER_PAGE);
        let mut items = Vec::new();
        for (key, value) in &records {
            let StagePart::Fates { task, output } = StagePart::of(key) else { continue };
            let first = FileId { stage: keys::stage_of(key), task, output };
            let TaskRecord { outputs, .. } =
                self.catalog.get(&keys::task(first.maker())).expect("only saved files have fates");
            for (output, fate) in (output..).zip(decode::<Fates>(value)) {
                let id = FileId { output, ..first };
                items.extend(fate.checkpoint.map(|checkpoint| RecordedCheckpoint {
                    file: FileRef { id, content: outputs[output as usize] },
                    is_counted: self.catalog.has_object(checkpoint.object),
                    checkpoint,
                }));
            }
        }
        Ok(Response::Checkpoints(Page { items, next: next_page(&records) }))
    }

    pub(crate) fn count_records(&self, after: Option<&str>) -> Result<Response> {
        let records = self.catalog.scan_tables(key_of_page(after)?.as_deref(), RECORDS_PER_PAGE);
        let size = |table: &[(Vec<u8>, Vec<u8>)]| TableSize {
            name: keys::table_name(&table[0].0).to_owned(),
            records: table.len() as u64,
            size: table
                .iter()
                .map(|(key, value)| ByteCount((key.len() + value.len()) as u64))
                .sum(),
        };
        let tables = records.chunk_by(|(one, _), (other, _)| one[0] == other[0]);
        Ok(Response::Tables(Page { items: tables.map(size).collect(), next: next_page(&records) }))
    }

    pub(crate) fn list_objects(&mut self, after: Option<&str>) -> Result<Response> {
        let after = after.map(str::parse).transpose();
        let after =
            after.map_err(|_| ErrorKind::Invalid.because("`after` is not an object's id"))?;
        let limit = Request::PAGE_ITEMS_MAX;
        let counts = self.catalog.objects(after, limit as usize);
        Ok(Response::Objects(page(counts, limit, |(object, _)| object.to_string())))
    }
}

fn key_of_page(after: Option<&str>) -> Result<Option<Vec<u8>>> {
    let key = after.map(hex::decode).transpose();
    key.map_err(|_| ErrorKind::Invalid.because("`after` is not from a page"))
}

fn next_page(records: &[(Vec<u8>, Vec<u8>)]) -> Option<String> {
    records.get(RECORDS_PER_PAGE - 1).map(|(key, _)| hex::encode(key))
}
